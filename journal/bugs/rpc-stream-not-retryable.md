# A cut RPC stream has no `.retryable`

**Found by** a model tester of the call path. The manual says that streams which a move or a death cuts fail as retryable. A `ReadableStream` that came from an RPC throws without the flag.

**Cause.** The receiver's workerd makes the error itself, when the stream's capability is dropped before `end` (`external-pusher.c++`). A byte stream has no call that carries a cause, so the node can't give one.

**Not fixed.** That line throws a plain `Error` whatever the cause, so stock workerd gives no flag either. The read does throw, so nothing is misread. We considered a getter on `Error.prototype` that goes by the message. But the same error comes when the sender's own stream fails, which is not retryable.
Wrapping every stream in a result would mean awaiting each result, which ends pipelining.

**Test.** `calls::stubs::an_rpc_stream_whose_object_is_lost_fails_as_retryable` is expected to fail, and requires the throw.
