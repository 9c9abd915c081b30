# A stream that stayed inside its process told of a write that was undone

**Found by** a model tester of [the fix for streams in arguments](argument-stream-tells-of-undone-write.md). Release 0.2.1 and stock workerd do the same.

**How it showed.** A facet wrote a key, put "SOLD" in a stream that its parent was reading, and was reset. The parent read "SOLD", and the key was gone. So did an entrypoint from `ctx.exports` that was reading an
object's stream. A facet's `fetch` body leaked for twelve of the thirteen ways to make a stream that we tried, all but `IdentityTransformStream`.

**Cause.** workerd pumps a JavaScript stream without waiting for its output gate, and no gate of the node's lies between two instances of one process.

**Fix.** [A rule at the process's boundary](../streams-inside-a-process.md), for facets and entrypoints alike. `a_stream_tells_an_entrypoint_in_its_own_process_of_no_lost_write` and
`a_parent_stores_nothing_of_its_facets_lost_write` test it. The rest of this page is about the fix that it replaced.

**The fix of 0.3.0,** for facets alone. workerd has no hook for the start of a pump. So the glue gives a facet a *front* in place of each stream that it makes: by the constructor, `from`, a transform, an iterable body or
`HTMLRewriter`. The front holds each chunk, and the end, until workerd's output gate opens. It doesn't if the reader is the facet's own JavaScript, since a wait would split that turn's transaction.

A parent's stream needs none for its facet's sake: the parent's reset ends the facet first.

A facet's lost turn is now in none of its parent's streams, so the node no longer breaks those off. That ends [a regression](idle-write-taken-for-lost.md), and the allowance for it in `differential/turns`.

**Tests.** `a_facets_stream_tells_its_parent_of_no_lost_write`, `a_facets_stream_that_its_parent_passes_on_tells_of_no_lost_write` and `a_stream_tells_an_entrypoint_in_its_own_process_of_no_lost_write` try each kind of stream with
each reset. Also `a_facets_lost_write_breaks_no_stream_of_its_parent`, `a_parent_answers_a_fetch_after_a_facets_lost_write`, and the differential cases in `objects/facet-streams.js`.

**Cost.**

| workerd's CPU time for a response, one run | Without a front | With |
| --- | --- | --- |
| 20,000 chunks of 10 bytes, all queued | 26 ms | 132 ms |
| The same, one for each `pull` | 654 ms | 227 ms |
| 1,000 chunks of 64 KiB | 118 ms | 160 ms |
| The same from a byte source | 126 ms | 219 ms |

We ran 1,065 of workerd's own tests of streams with the glue loaded. All pass without fronts, and 1,000 with them. The rest see the front: by a `then` on `Object.prototype`, by when a source is pulled after `tee()`, or by the shape of a byte source's
`byobRequest`. Of two reads that are pending when a source errors, the second may lose its chunk.

**What failed.**

- We gave fronts to objects too, if their function exported an entrypoint with RPC methods. That [broke plain code](fronts-took-own-readers-for-pumps.md), and was undone.
- With the node's check gone for facets, a facet that awaited a timer inside `storage.transaction()` and then aborted leaked to the outside. workerd's gate is open during such a transaction. So its loss still counts as its object's, and breaks off
  the parent's streams (`a_facets_lost_transaction_breaks_no_stream_of_its_parent`). Holding chunks until the transaction ends would hang one that awaits their reader.
- The first front waited once for each chunk, and was 55 times slower for the first row above. The second did so only for byte sources, which made a differential case time out under load. It now takes all that is queued.

**Options that lost.** Wrapping streams where they cross, in a facet's results and an entrypoint's arguments, misses callbacks and `RpcTarget`s. Delaying `enqueue` changes `desiredSize` and errors, and can't reach a native transform.

**That left open,** as in stock workerd: an object's stream that is passed by RPC to an entrypoint from `ctx.exports`.
The body of a `fetch` is safe, since `bodies.js` copies it through a writer. A model tester saw a generator leak there, until that was copied too (`a_generated_body_tells_an_entrypoint_of_no_lost_write`).

We looked again for a fix that touches only a stream that crosses, and tried these on stock workerd. There is no such place:

- No JavaScript runs when a stream is serialized. A `Proxy` as its prototype sees nothing.
- Each `entrypoint.method` is a new native callable, so there is no shared function to wrap, as there is for `fetch`. With a `Proxy` around one, `await entrypoint.property` throws "Illegal invocation".

So the glue would have to stand in for every method and property of every entrypoint, and search each call's arguments, in all objects. It would still miss callbacks and `RpcTarget`s. We didn't build that.
