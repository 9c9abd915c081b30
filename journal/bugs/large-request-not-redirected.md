# A large `Request` could not follow a stub's redirect

**Found by** a model tester of the [fix for cut bodies](cut-bodies.md), which caused it. `stub.fetch(new Request(url, { method: "PUT", body: twoMegabytes }))` threw "one-time-use body" at a 307.

**Cause.** The glue pipes a body that might be a stream, and a pipe can't be sent again. workerd knows which bodies are buffers, but shows that only by following a redirect.

**Fix.** The glue need not know what a body was made from, only that it can't fail. It reads a clone in blocks. A buffer fills every read at once, and a stream gives a short
one, or none before a timer of 0 ms. A body that is all there is sent as it is. Any other is piped (`isAtHand` in `glue/calls/bodies.js`). A wrong guess costs only the redirect.

The block's length is a prime, or a program that writes chunks of 1 MiB would fill every read, and its whole stream would be held. The timer is for a stream that is
written only once its request has been answered.

**Turned down.** Marking requests in a wrapper of the `Request` constructor changes a global for every program. Reading a clone to its end, as for small bodies, holds a whole upload in memory.

**Cost.** A `Request` of over 128 KiB that may follow redirects sets out a turn later, and a buffer is copied once more. It keeps its place among its stub's calls.

**Tests.** `calls::ends::a_large_request_follows_a_stubs_redirect`, and `calls::uploads::a_large_request_is_sent_again_if_it_is_in_memory_and_streamed_if_it_is_not`.
