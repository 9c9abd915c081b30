# `status` was healthy while KV, R2 or a queue could not be read

**Found by** a model tester of the operator's tools.

**How it showed.** With a bit flipped in a KV partition, every read of it failed and `status` exited with 0.

**Cause.** Failures to open were counted where tenants' objects are opened. The services open theirs elsewhere.

**Fix.** Storage counts them, for every kind of object. `status` still knows only of objects that were asked for; `verify` reads them all.

**Test.** `status_fails_while_a_namespace_of_keys_cannot_be_read`.
