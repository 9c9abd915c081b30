# A stream in an RPC's argument tells of a write that is undone (open)

**Found by.** A model tester of [the fix for an object's own streams](stream-tells-of-undone-write.md). Release 0.2.1 and stock workerd do the same.

**How it showed.** An object passed a stream to another, wrote a key, put a chunk in the stream and aborted. The other read the chunk, and the key was gone, 18 times of 18.

**Cause.** By reading: only calls *into* an object check whether it has lost writes. Calls that it makes pass the gate of the whole process, which doesn't know whose they are.

**Fix.** None has been tried yet. Checking the whole process would break off every object's outgoing streams at any abort, so the glue would have to name the caller.

**Test.** `objects::arguments::a_stream_in_an_argument_never_tells_of_a_write_that_an_abort_undoes`, an expected failure.
