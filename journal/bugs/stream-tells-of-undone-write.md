# A stream told of a write that `ctx.abort()` then undid

**Found by** a model tester of calls, in 0.3.0 before its release. Stock workerd does the same.

**How it showed.** An object wrote a key, put "SOLD" in its response's stream, and aborted a few microtasks later. The caller read "SOLD", and the key was gone.

**Cause.** workerd pumps a JavaScript stream without waiting for the commit. The node holds such bytes until the transaction ends, and took an end by rollback for a commit.

**Fix.** The library reports an instance that closes with writes uncommitted, before the process sends anything more. Each call notes how many such reports its object had when it began. After another,
the node passes none of that call's chunks or socket messages, and fails it as retryable. An error still passes, so the caller of a plain `put(); abort()` gets the abort's own message.

**Test.** `a_stream_never_tells_of_a_write_that_an_abort_undoes`.

**A wrong guess,** the tester's and ours: that the chunk is sent during the transaction, so that it was enough not to release the hold. The test failed with that fix. workerd's RPC queues the chunk,
and writes it after the database has closed, when nothing is held at all.

**Cost.** A facet that was aborted with writes uncommitted also broke off its object's streams and sockets, until [the glue held its chunks](stream-inside-a-process-tells-of-undone-write.md).

**Not covered.** A commit that fails a deferred constraint rolls back first and closes later. If the loop polls between the two, nothing is reported. We have not seen that happen.
