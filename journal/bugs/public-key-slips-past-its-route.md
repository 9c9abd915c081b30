# An escape in a path led past the function that guards a public bucket

**Found by** a model tester of the S3 API. No release had it.

**How it showed.** With a function on the route `cdn.example.com/@me/*`, `/@me/x` got its 401, and `/%40me/x` got the object. So did `=`, `+` and `,`.

**Cause.** Routes tell a reserved character from its escape, and a bucket doesn't. Only `%2F` had been provided for. A query on an exact route, and the other scheme, led past in the same way.

**Fix.** Before a bucket answers, the decoded key is looked up among the decoded routes of its host. Reading through them all was simpler, but a tenant may have 10,000. So a route that is spelt otherwise when decoded is in a second index.

**Test.** `services::r2_s3::a_bucket_is_public_only_where_and_while_it_is_made_so`.
