# A crowd whose work is in `waitUntil` was never shed

**Found by** a model tester of overload.

**How it shows.** A handler answers 200, and calls three objects in `waitUntil`. With 200 clients its process is killed for memory, and about half of those calls never arrive.

**Cause.** The door counts a request only until its answer, so nothing bounds the work behind the answers.

**Fix.** The glue counts each request's calls, and only requests of the kind that owes them wait, while those calls queue for a process. [Bounding the work behind answers](../work-behind-answers.md) has the design, and what it still misses.
In one run of the tester's case on a development build, all 23,682 calls arrived, and no process was killed.

**What we tried before.** Each form counts a process's calls that wait for an object or a service, and has new requests wait while there are too many. After 4 s they get 503, and have not run.

| Form | Outcome |
| --- | --- |
| Wait whenever over 1,024 calls have yet to start | One request that left 5,000 calls on a slow object shut its whole function for 8 s, on an idle node |
| Wait while more calls are owed than 5 s would serve, and 32 requests are at work after their answers (e9f425b9) | All 24,405 calls of the tester's case arrived. Taken back for the three faults below |
| The same, for visitors only. A service that is behind holds its callers' visitors. Only a call that is answered tells the pace | All 19,344 calls arrived, and the first two faults were gone. The third stayed, in 15 of 20 runs on a starved machine, so it is not in the tree |
| The same, and a process is left idle for a moment after 12 requests and 50 ms with no call from it (529fb6b) | 851 to 1,378 calls were owed at once. But 768 calls could go in before their pace was known. At about 30 ms each on one object, 414 and 631 were lost in two runs of three |
| The same, with 256 such calls in a second (29e7822) | All 26,538 calls of the tester's case arrived, the first two faults' scripts passed, and nine tests passed 20 times of 20. Taken back for [the later faults](#why-the-fifth-form-was-taken-back) |

Model testers found the first two faults, and CI the third.

| Fault | Cause |
| --- | --- |
| With `waitUntil(env.SERVICE.book())`, 7 and 39 of 350 confirmed orders were never booked | A service's callers were refused too, though they had already answered |
| From 30 s into an outage of the store, a function with `waitUntil(KV.put())` answered 503 on every path | Puts that timed out were taken for the pace of its work |
| Up to 4,454 calls were owed at once, where the test allows 1,500 | The node can't count calls that it hasn't been sent |

**The third fault.** In one trace a process answered over 130 requests of 20 calls each in 2 s, and the node had received none of those calls. In another, 1,200 came within 0.3 s, after a second of none. In a third run no socket had a backlog.
We infer that workerd writes its calls only when its event loop has nothing else to do, and a crowd leaves it no such moment. We have not read that in its source, but the idle moment kept the bound.

Our wrong guesses were that the first judgement came too late, that the node's tasks were behind its reading, and that it heard late of the process's first `waitUntil`. Bounding the calls of the last 3 s, with no judgement, cured nothing.

**Tests.** They are in `objects::overload::afterwork`. Two were expected failures, and `a_crowd_whose_work_only_waits_is_kept_at_the_door`, whose work fills the heap, still is. The others guard against the faults of the forms above.

## Why the fifth form was taken back

A model tester tried the fourth form. We did not run its scripts on the fifth, which differs only in the bound on new calls, and so keeps each cause. The causes are from reading the code.

| Regression | Cause |
| --- | --- |
| **Confirmed work was lost.** Orders' `waitUntil` work waited for a provider's callback to the same function. In three runs of five, 199 to 334 callbacks got 503. 0.4.0 refused none | A callback is a visitor too. Calls are counted by process, so it didn't help that its own object was idle |
| One request that left 500 calls had up to 455 of 680 other visitors refused, on an idle node | The glue's count of requests at work included work with no calls, each turn of a loop that used the imported `waitUntil`, and cancelled work. Any lane's call kept every lane from counting as harmless |
| With the store down for 40 s and 480 puts a second, up to 1,355 of 7,200 requests got 503, and 22 of 600 on a path with no binding | An outage holds every new call, so the bound on those became a limit on the rate. The tests of outages made at most 100 calls a second |

It also missed these crowds, which still lost 29% to 73% of their calls:

| Crowd | Cause |
| --- | --- |
| The work calls a service, which awaits its object | Calls on services were not counted, and the service's own were excused as awaited |
| The function has 600 long polls open | Each excused four calls |
| Clients send `cf-ew-via` | They were taken for functions |
| The work fetches another function's URL | Only a binding's caller was held for its callee |

A first burst of slow calls was lost too, since it went in before their cost was known. No form sees work that only waits for an outside server, a timer or R2.

The idle moment cost a saturated function 17% of its rate, if its `waitUntil` work made no calls. That is from one run of a development build on a busy machine.

**What we concluded.** The door can't tell a request that adds work from one that confirmed work is waiting for. So refusing a whole function's visitors trades one loss for another.
A further attempt would have to know which requests leave calls on the object that is behind. The glue could count those as they are made, which would need no idle moment either.

Commits 529fb6b and 29e7822 are only in the history.
