# A facet's stream that a pipe had let go told of a write that was undone

**Found by** reading [the fix for facets' streams](stream-inside-a-process-tells-of-undone-write.md). Stock workerd does the same.

**How it showed.** A facet piped a stream with `preventCancel`, the pipe failed, and the facet passed the stream on. It then wrote a key, put "SOLD" in the stream, and was reset. The reader got "SOLD", and the key was gone.

**Cause.** The glue notes that a facet's own JavaScript reads a stream, and then holds none of its chunks. `pipeThrough` doesn't say when it lets its source go, so that note stayed for good.

**Fix,** until [the fronts were removed](../streams-inside-a-process.md). In a facet, such a `pipeThrough` is made with `pipeTo`, whose promise ends the note.

**Wrong guess.** We took that promise to settle when the source is let go. After a signal it first waits for the pipe's end to abort, so with a slow `abort` the leak stayed, for `pipeTo` too.
The glue now tells workerd not to abort the end, and does that itself once the note is gone.

**Tests.** `a_facets_stream_that_a_pipe_has_let_go_tells_of_no_lost_write`. `pipesThatKeepTheirSource` and `pipesThatASignalStops` compare such pipes' results and errors with stock workerd's.

**Cost.** None outside facets. In one, the end of such a pipe is aborted a few microtasks later, and is unlocked meanwhile.
