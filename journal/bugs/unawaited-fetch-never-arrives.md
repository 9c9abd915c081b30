# A `fetch` that a handler did not await never reached its object

**Found by** a model tester of release 0.2.1. Of 10 such fetches with a body, stock workerd delivered 10 and the cluster none. With no body it was 9 and none.
Under `waitUntil`, or from an object, both delivered all. Neither delivered an RPC, or a call on a service binding.

**Cause.** A request's end cancels its calls. Stock workerd keeps the request until the object has read the body, since it gives the body's pump to `waitUntil` (`api/http.c++`). With no body it is a race there too: in one run it delivered none of 4.
Here a body gets only as far as the node before that pump ends.

**Fix.** The glue keeps the request until its fetches on objects are answered (`glue/calls/unawaited.js`): for 1 s, or 30 s if they have a body. A service-worker script does so through the first event that it was given, whose `waitUntil` acts
on whichever request is running. A passed stub's proxy does the same for a `fetch` with a body.

**The first fix kept every request for 1 s at most,** and only in modules. An object that was slow to open still lost its `fetch`. A longer time would also keep the calls of clients that have left, which in a failover or an overload
fill an object's queue with work that has been retried already. So the node now tells a process when a client leaves, and the process lets go of the requests that it has kept for over 1 s.

**It let go of all of them,** so a `fetch` that needed over 1 s was still lost if another client of that process left meanwhile. The glue now wraps a default export's own `fetch`, for the moment in which workerd reads it,
and so sees each request answered (`glue/calls/answered.js`). An answered request is kept whoever leaves. That costs an async context and a `then` for each request to a function that has objects. We did not time it.

**A default export that is a class** is now behind a Proxy that only workerd sees. workerd reads a new instance's `fetch` at once, so the glue's is a getter that removes itself at that read.
We had believed that the program would see any such wrapper. It costs a Proxy's `construct` and a property that comes and goes for each request, also not timed.

**Left.** The old loss remains where the handler is a named entrypoint's, an RPC method or a service-worker script's listener, or is inherited, frozen or behind a Proxy.

| Way | Why not |
| --- | --- |
| Ask workerd | A request that was answered and one that was cancelled are drained alike. Only the reason in their body's error and `request.signal` differ, and the glue has neither the request nor, without a flag, its signal |
| Wrap those too | workerd looks an RPC method up at each call, and a Proxy sees what is put on it. Named classes could be wrapped as the default is, which is not done |
| The node holds a cancellation back until the body has been read | It would have to do so for a call that has not started, which is the very call that it must drop in an overload |

Cloudflare promises no such `fetch` without `waitUntil`.

**Cost.** A timer and a `waitUntil` for each turn in which a handler makes such fetches, and up to five requests a second to a process whose clients are leaving. An object hears up to 1 s later that a client has left,
and up to 30 s later that a `fetch` with a body on a passed stub was aborted.

**Tests.** `calls::stubs::a_fetch_that_nobody_awaits_reaches_its_object`, and the three named `an_unawaited_fetch_reaches_an_object_…`. `an_unawaited_fetch_outlasts_another_client_that_leaves` covers the second fix, and `an_unawaited_fetch_of_a_class_outlasts_another_client_that_leaves` the third. `an_unawaited_fetch_behind_a_proxy_outlasts_another_client_that_leaves` is expected to fail.
