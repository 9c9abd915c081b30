# A crowd whose work is in `waitUntil` is never shed (open)

**Found by** a model tester of overload.

**How it shows.** A handler answers 200, and calls three objects in `waitUntil`. With 200 clients its process is killed for memory, and about half of those calls never arrive.

**Cause.** The door counts a request only until its answer, so nothing bounds the work behind the answers.

**What we tried.** Each form counts a process's calls that wait for an object or a service, and has new requests wait while there are too many. After 4 s they get 503, and have not run.

| Form | Outcome |
| --- | --- |
| Wait whenever over 1,024 calls have yet to start | One request that left 5,000 calls on a slow object shut its whole function for 8 s, on an idle node |
| Wait while more calls are owed than 5 s would serve, and 32 requests are at work after their answers (e9f425b9) | All 24,405 calls of the tester's case arrived. Taken back for the three faults below |
| The same, for visitors only. A service that is behind holds its callers' visitors. Only a call that is answered tells the pace | All 19,344 calls arrived, and the first two faults were gone. The third stayed, in 15 of 20 runs on a starved machine, so it is not in the tree |

Model testers found the first two faults, and CI the third.

| Fault | Cause |
| --- | --- |
| With `waitUntil(env.SERVICE.book())`, 7 and 39 of 350 confirmed orders were never booked | A service's callers were refused too, though they had already answered |
| From 30 s into an outage of the store, a function with `waitUntil(KV.put())` answered 503 on every path | Puts that timed out were taken for the pace of its work |
| Up to 4,454 calls were owed at once, where the test allows 1,500 | The node can't count calls that it hasn't been sent |

**The third fault.** In one trace a process answered over 130 requests of 20 calls each in 2 s, and the node had received none of those calls. In another, 1,200 came within 0.3 s, after a second of none. In a third run no socket had a backlog.
We infer that workerd writes its calls only when its event loop has nothing else to do, and a crowd leaves it no such moment. We have not read that in its source.

Our wrong guesses were that the first judgement came too late, that the node's tasks were behind its reading, and that it heard late of the process's first `waitUntil`. Bounding the calls of the last 3 s, with no judgement, cured nothing.

**What to finish.** A fourth form leaves a process idle for a moment, once it has had 12 requests and 50 ms with no call from it. That kept the bound in its first 15 runs on a busy machine, which supports the inference.
It costs every busy function that uses `waitUntil`, which we have not measured, and no tester has tried it. So it is not in the tree. The glue could instead count the calls as they are made.
None of these forms sees work that only waits for an outside server, a timer or R2.

**Tests.** `a_crowd_whose_work_follows_its_answers_is_kept_at_the_door`, `every_call_behind_a_crowds_answers_is_made` and `a_crowd_whose_work_only_waits_is_kept_at_the_door` are expected failures.
`one_request_that_leaves_thousands_of_calls_keeps_nobody_out` guards against the first form's fault.

The form that gives the process an idle moment is commit 529fb6b, which is only in the history.
