# One large error failed every call of its caller's process

**Found by** a model tester of the call path: an RPC threw a message of 20 MB, and ten unrelated calls failed with it.

**Cause.** workerd limits results to 32 MiB, but not errors, and writes the message three times. The caller's process went past Cap'n Proto's limit of 64 MiB read
for one frame, and dropped its one connection to the node.

**Fix.** The switch replaces an exception of over 16 MiB with a short one that says so (`wire/edit.rs`).

**Cost.** An error whose message is over about 5 MB loses its text.

**Test.** `calls::stubs::an_error_that_is_too_large_fails_only_its_own_call`.
