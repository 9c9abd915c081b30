# R2 took keys that it could not read, and dropped accented metadata

**Found by** model testers of the services and of Wrangler's commands.

**How it showed.** A put of a key with U+007F succeeded, and every `get` of it failed. `wrangler r2 object put --content-disposition` with an accent saved no such field.

**Cause.** workerd sends a read's key, and a KV put's metadata, in a header as they are, and hyper refuses a request with that byte. Wrangler's `fetch` sends
an accent as one byte of Latin-1, and the API skipped a header that wasn't UTF-8.

**Fix.** The API reads such a header as Latin-1. On a process's socket, `streams/src/masked.rs` swaps the byte for 0xFF in those two headers before hyper sees it, and the binding swaps it back.
HTTP allows 0xFF there, and UTF-8 never has it. To leave bodies alone it follows each request's length or chunks, and it gives up on a connection that asks for an upgrade.

**What failed.** At first the binding refused to save such a key, and KV metadata with the byte stayed refused. hyper's only lenient mode drops the header, which would lose metadata silently.

**Tests.** In `services::odd_values`: `the_api_keeps_an_accent_in_metadata_however_it_is_encoded`, `the_binding_reads_back_the_delete_character` and `kv_metadata_may_hold_the_delete_character`.
`masked::tests` has bodies that look like headers, cut at every length.

**Cost.** The head of each request from a process is read once more. A connection on which an upgrade was refused still refuses the byte.
