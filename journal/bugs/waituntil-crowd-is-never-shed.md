# A crowd whose work is in `waitUntil` was never shed

**Found by** a model tester of overload. It is fixed for calls on objects, KV, D1 and queues, and two parts are open.

**How it showed.** A handler answers 200, and calls three objects in `waitUntil`. With 200 clients its process was killed for memory, and about half of those calls never arrived.

**Cause.** The door counts a request only until its answer, so nothing bounded the work behind the answers.

**Fix.** The node counts a process's calls that wait for an object or a service, and has visitors wait while there are too many. After 4 s they get 503, and have not run.
[Admission](../../docs/internals/admission.md#work-after-the-answer) has the rules. It took five forms.

| Form | Outcome |
| --- | --- |
| Wait whenever over 1,024 calls have yet to start | One request that left 5,000 calls on a slow object shut its whole function for 8 s, on an idle node |
| Wait while more calls are owed than 5 s would serve, and 32 requests are at work after their answers (e9f425b9) | All 24,405 calls of the tester's case arrived. Taken back for the three faults below |
| The same, for visitors only. A service that is behind holds its callers' visitors. Only a call that is answered tells the pace | The first two faults were gone. The third stayed, in 15 of 20 runs on a starved machine |
| The same, and a process is left idle for a moment after 12 requests and 50 ms with no call from it (529fb6b) | 851 to 1,378 calls were owed at once. But 768 calls could go in before their pace was known. At 25 to 30 ms each on one object, 414 and 631 were lost in two runs of three |
| **The same, with 256 such calls in a second** | All 26,538 calls of the tester's case arrived, and the scripts of the first two faults passed |

Model testers found the first two faults, and CI the third.

| Fault | Cause |
| --- | --- |
| With `waitUntil(env.SERVICE.book())`, 7 and 39 of 350 confirmed orders were never booked | A service's callers were refused too, though they had already answered |
| From 30 s into an outage of the store, a function with `waitUntil(KV.put())` answered 503 on every path | Puts that timed out were taken for the pace of its work |
| Up to 4,454 calls were owed at once, where the test allows 1,500 | The node can't count calls that it hasn't been sent |

**The third fault.** In one trace a process answered over 130 requests of 20 calls each in 2 s, and the node had received none of those calls. In another, 1,200 came within 0.3 s, after a second of none. In a third run no socket had a backlog.
We infer that workerd writes its calls only when its event loop has nothing else to do, and a crowd leaves it no such moment. We have not read that in its source, but the idle moment cured it.

Our wrong guesses were that the first judgement came too late, that the node's tasks were behind its reading, and that it heard late of the process's first `waitUntil`. Bounding the calls of the last 3 s, with no judgement, cured nothing by itself.

**Cost.** Each figure is from one run of a development build, on four cores of a busy machine. A process that has never used `waitUntil` doesn't wait.

| Case | Before | After |
| --- | --- | --- |
| 32 clients of a function whose `waitUntil` work makes no calls: its rate, against one with no such work | 100% | 83% |
| The store is down, and 300 clients offer 500 requests a second that each leave a KV put: the slowest answer | 0.4 s | 2.1 s |
| The same: the slowest on another path of that function | 0.3 s | 0.8 s |

Nobody was refused in that outage. But while none of its calls is served, a process takes only about 256 to 340 a second, so visitors who don't slow down would get 503.
The glue could count calls as they are made, which would need no idle moment. That is not built.

**Open.**

- A burst goes in before the cost of its calls is known: 256 calls, and those that workerd has yet to send. If they take their object over 15 s, the last are refused. A lower bound would hold visitors in every failover.
- Work that only waits for an outside server, a timer or R2 is not counted.

**Tests.** They are in `objects/overload/afterwork.rs`. These fail without the fix:

- `a_crowd_whose_work_follows_its_answers_is_kept_at_the_door`
- `a_crowd_that_brings_more_calls_than_may_wait_for_an_object_loses_none`
- `a_crowd_whose_work_is_left_to_a_service_is_kept_at_the_front_door`

Others there guard against the earlier forms' faults. A crowd that is held back would last as long as all its work, so these crowds now end after 20 s.

The open parts' expected failures are `every_call_behind_a_crowds_answers_is_made` and `a_crowd_whose_work_only_waits_is_kept_at_the_door`.
The first had 600 requests whose calls took about 20 ms, and with the fix its outcome would depend on the machine's speed. It now has 24 whose calls are twenty times as long.
