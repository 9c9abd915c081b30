# An import took a damaged value in silence

**Found by** a model tester who ran a cluster as an operator would.

**How it showed.** A KV value in an export was cut from `1250` to `12`, and `import --replace` put that over the good one. An R2 file with other bytes of the same length was served under its old ETag.

**Cause.** `keys.jsonl` had nothing to check a KV value by, and only an R2 file's length was checked. R2's own MD5 won't do, since a multipart object has none.

**Fix.** Each line has its value's SHA-256, and an import checks them all before it sends a key. A line with none, as from an earlier release or a script, is taken as before. An import now reads each value twice.

**Test.** A case in `data::imports`.

The same tester found that an animated WebP's last frame got the others' mean delay, since the encoder can't be given an end. Its delay is now written afterwards. And an answer with the older `Digest` header is no longer compressed.
