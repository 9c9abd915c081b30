# The end of a stream's callback told of a write that was undone

**Found by** a model tester of [the rule at the process's boundary](../streams-inside-a-process.md). No release had the first way. Release 0.3.0 has the second.

**How it showed.** A facet wrote a key in a callback, and was reset before the commit. Its parent stored that all had gone well.

| Callback | What the parent saw |
| --- | --- |
| A `TransformStream`'s `flush`, after an await | A clean end of the stream, by RPC and by `fetch` |
| A `WritableStream`'s `close` | `await writer.close()` resolved |

**Cause.** The glue watched the methods that put something in a stream. These ends pass through none: workerd acts when the callback's promise settles.

**Fix** (`glue/calls/streams.js`). A transformer or a sink is given to workerd through a stand-in, which reports the end of `transform`, `flush`, `write` and `close` like a chunk.
Its reaction is attached before workerd's own, to the same promise, so no microtask is added.

We could have counted every write of an instance that had made such a stream, as for iterators. Parsers of event streams all have a `flush`, so that would have turned many catchable failures into restarts.

**Test.** `the_end_of_a_facets_callback_tells_its_parent_of_no_lost_write`.
