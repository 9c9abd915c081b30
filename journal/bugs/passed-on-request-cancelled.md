# A request that was passed on under `waitUntil` was always cancelled

**Found by** a model developer, in comparing unawaited calls with stock workerd. It was new in 0.3.0.

**How it showed.** A handler called `ctx.waitUntil(stub.fetch(url, request))` and answered. With a body of 5 bytes, the object got none of 10. Release 0.2.1 delivered 10, and stock workerd 7 to 10.

**Cause.** workerd closes a request's body when its handler has answered. The glue's [copy of the body](cut-bodies.md) had all the bytes by then, but read once more to see the end. That read failed, and it cancelled the `fetch`.

**Fix.** A source that has given all the bytes that it promised is whole, whatever it does next.

**Cost.** None. It is still a race, as in stock workerd: bodies of 30 KB were lost on all three.

**Test.** `calls::stubs::a_small_request_can_be_passed_on_under_wait_until`.
