# R2 took keys that it could not read, and dropped accented metadata

**Found by** model testers of the services and of Wrangler's commands.

**How it showed.** A put of a key with U+007F succeeded, and every `get` of it failed. `wrangler r2 object put --content-disposition` with an accent saved no such field.

**Cause.** workerd sends a read's key, and a KV put's metadata, in a header as they are, and hyper refuses a request with that byte. Wrangler's `fetch` sends
an accent as one byte of Latin-1, and the API skipped a header that wasn't UTF-8.

**Fix.** The API reads such a header as Latin-1. The binding refuses to save a key with U+007F, with R2's error for a bad name. hyper's only lenient mode drops the header, which would
lose KV metadata silently, and escaping the byte before hyper sees it needs a second HTTP parser. So KV metadata with it is still refused, and such keys
that exist can be read through the API alone.

**Tests.** In `services::odd_values`: `the_api_keeps_an_accent_in_metadata_however_it_is_encoded`, `the_binding_saves_no_r2_key_that_it_could_not_read`, and the expected failure
`kv_metadata_may_hold_the_delete_character`.
