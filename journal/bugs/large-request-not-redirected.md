# A large `Request` could not follow a stub's redirect

**Found by** a model tester of the [fix for cut bodies](cut-bodies.md), which caused it. `stub.fetch(new Request(url, { method: "PUT", body: twoMegabytes }))` threw "one-time-use body" at a 307.

**Cause.** The glue pipes a body that might be a stream, and a pipe can't be sent again. workerd knows which bodies are buffers, but shows that only by following a redirect.

**Fix.** The glue begins a read of one byte on a clone. A buffer's stated length falls at once, and a stream's only later (`isAtHand` in `glue/calls/bodies.js`). A buffer is then sent as it is, and
watched as a small body is. So a wrong guess costs memory or the redirect, and never hides a failure.

**The first fix reordered calls.** It read the whole clone, and sent the request a turn later. We had checked only stubs whose calls the glue numbers. A model tester showed that on a facet, or a stub that was
passed on, the next `fetch` went first: a document was put and then deleted, and was still there. `calls::uploads::a_large_request_keeps_its_place_on_a_passed_stub_and_on_a_facet` shows that.

**Turned down.** Marking requests in a wrapper of the `Request` constructor changes a global for every program. Reading a clone to its end, as for small bodies, holds a whole upload in memory.

**Cost.** Such a buffer is read once more.

**Tests.** `calls::ends::a_large_request_follows_a_stubs_redirect`, and `calls::uploads::a_large_request_is_sent_again_if_it_is_in_memory_and_streamed_if_it_is_not`.
