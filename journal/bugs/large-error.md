# One large error failed every call of its caller's process

**Found by** a model tester of the call path: an RPC threw a message of 20 MB, and ten unrelated calls failed with it.

**Cause.** workerd limits results to 32 MiB, but not errors, and writes the message three times. The caller's process went past Cap'n Proto's limit of 64 MiB read
for one frame, and dropped its one connection to the node.

**Fix.** The switch replaces an exception of over 16 MiB with a short one that says so (`wire/edit.rs`).

**Cost.** An error whose message is over about 5 MB loses its text.

**Left.** From about 22 MB the *callee's* workerd refuses to send the frame, and drops its connection to the node. That fails the other calls in that process, as retryable. The node never
sees the error, and the glue can't wrap every RPC method. `an_error_that_no_process_can_send_fails_only_its_own_call` is expected to fail.

We read workerd's conversion of an error (`jsg/value.h`) for a place to shorten it. Before it copies the message, it runs script only by reading `overloaded` and `retryable`. A getter on `Error.prototype` would do it,
but would make `"overloaded" in error` true of every error in every program, which is the worse bug.

**Test.** `calls::stubs::an_error_that_is_too_large_fails_only_its_own_call`.
