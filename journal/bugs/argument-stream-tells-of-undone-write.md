# A stream in an RPC's argument told of a write that was undone

**Found by.** A model tester of [the fix for an object's own streams](stream-tells-of-undone-write.md). Release 0.2.1 and stock workerd do the same.

**How it showed.** An object passed a stream to another, wrote a key, put a chunk in the stream and aborted. The other read the chunk, and the key was gone, 18 times of 18.

**Cause.** Only calls *into* an object checked whether it had lost writes. Calls that it makes pass the gate of the whole process, which didn't know whose they were.

**Fix.** The address of each RPC from a process that runs objects begins with the time and the calling object. The library stamps each loss by the same clock. The node passes no more of a call's stream
chunks once its caller has lost a change since that time. A time is needed because the node may read the loss from the ring before it reads the call from the socket.

**Other outputs.** `objects::undone` sends a stream out in twelve ways, from an object and a facet, and loses the write in three. Arguments, requests in arguments, callbacks' results, service bindings and passed stubs are all
this one bug. HTTP bodies (`fetch`, KV, R2, the cache) did not leak in these, even on stock workerd. [In a busy process some did](binding-stream-tells-of-failed-commit.md).

**Tests.** Those, `objects::arguments`, and `another_objects_lost_write_breaks_no_stream`.

**Cost.** An RPC's address is about 115 bytes longer. The glue can't name a facet, a passed stub's proxy, or an object that has set its own WebSocket event timeout. Their calls' streams
break, as retryable, when any object of the process loses a change. The date is that of the call, so later streams on a target that it returned break too, until the target is fetched again.
Each rollback, which includes a write before `deleteAll()` in its turn, waits up to 1 ms.

**A wrong guess.** We took a call in the same millisecond as a loss for a rare race. A model tester showed that a parent's `catch` always runs in it. So the library waits for the next millisecond
(`a_parent_may_pass_a_stream_as_soon_as_it_has_caught_a_facets_failure`).

**Not covered.** No gate of the node's sees [a stream that stays in its process](stream-inside-a-process-tells-of-undone-write.md).

**Options that lost.** Delaying `enqueue` until the commit would cover those too, but changes `desiredSize`, errors and BYOB reads for every stream. Ending the process at each loss that follows a
chunk needs a way from JavaScript to the library, and would reset whole processes when a streaming object moves. Ending it whenever a facet's commit fails would cover a facet's RPC results, but then no
parent could catch a facet's broken constraint.
