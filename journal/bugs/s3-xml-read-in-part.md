# A lifecycle rule for one prefix deleted every object

**Found by** a model tester of the S3 API. No release had it.

**How it showed.** `PutBucketLifecycleConfiguration` with `<Prefix><![CDATA[tmp/]]></Prefix>` was accepted with an empty prefix, and the bucket was emptied. `DeleteObjects` for `a<![CDATA[/b]]>` deleted `a`.

**Cause.** The XML reader of `s3s` skips CDATA. Reading it for more of the kind found that it also skips text where it expects elements, as in `<Filter>tmp/</Filter>`, ignores a DOCTYPE and the stated encoding,
and stops reading a number at its first non-digit, so that `1,000` days is one. The review of `s3s` had looked for panics and gaps in signatures, and had trusted what it parsed.

**Fix.** The bytes that `s3s` reads before an operation are kept, and read again strictly before any operation runs. Each of these is a 400. Rewriting the body for `s3s` was not possible, since its hash is signed.
A document that fails that hash is now a 400 too, where it was a 500.

**Tests.** `a_document_is_refused_if_any_of_it_would_be_passed_over`, and `services::r2_s3::the_aws_sdk_and_the_binding_share_objects`.
