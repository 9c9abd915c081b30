# A `fetch` that a handler did not await never reached its object

**Found by** a model tester of release 0.2.1. Of 10 such fetches with a body, stock workerd delivered 10 and the cluster none. With no body it was 9 and none.
Under `waitUntil`, or from an object, both delivered all. Neither delivered an RPC, or a call on a service binding.

**Cause.** A request's end cancels its calls. Stock workerd has handed the `fetch` over by then. Here a packed `fetch` reached the object's process together with its cancellation, and any other never left the caller's, whose connection
for it was still being made.

**Fix.** The glue keeps the request until its fetches on objects are answered, for 1 s at most (`glue/calls/unawaited.js`).

**Options that lost.** The node could hold the cancellation back, but it never sees the second kind. Waiting for the answer without a limit would keep every call whose client has left, in a failover or an overload too.

**Cost.** A timer and a `waitUntil` for each turn in which a handler makes such fetches. A handler whose client leaves goes on for up to 1 s after its last `fetch` began, so the object hears of that later.

**Left.** A `fetch` whose object takes over 1 s to open, or to read its body, is still cancelled, and so are those of a service-worker script and those on a stub that was passed on. Cloudflare promises none of these without `waitUntil`.

On the pinned stock workerd, each of the three delivered 4 of 4 fetches with a text body. With no body it delivered none of 4 in that run, even from a plain handler, so there it is a race in stock workerd too.

**Tests.** `calls::stubs::a_fetch_that_nobody_awaits_reaches_its_object`. The three that are left are expected failures, named `an_unawaited_fetch_reaches_an_object_…`. Each first checks that all arrive under `waitUntil`. The passed stub seldom loses its race: in one run of five, on a busy machine.
