# Objects with nothing to do kept a node's whole budget

**Found by** a model tester of overload. A region of 100 machines had [stayed down](../three-regions.md) with the same symptom.

**How it showed.** Three ways:

- 42 functions each had one object set an alarm for five minutes later. With no load, every other tenant got 503 for good.
- After a crowd, a few silent sockets kept its processes, and the tenant's cron trigger never ran.
- Three small nodes served 30 requests a second. One was away for 20 s, and five minutes later they served 18%.

**Cause.** A process with any object counted as busy, and a near alarm, a socket or a call in the last 36 s keeps an object. Such processes may start up to 125% of the budget, and handlers only up to 100%.
The node that came back took the others' handlers, reported their memory as its own need, and so was given no shards.

**Fix.** Processes of both kinds stand in one line, the longest idle first. The pool gives one with objects *notice* after a second with no call. Its host winds it down if no object has work, a call or a due alarm,
and otherwise declines. One with hibernating sockets goes only if its successor will be much smaller. Whatever waits for memory below the budget, as a cron run does, has notice given to the coldest.
A node's report leaves out the idle processes of tenants whose shards are elsewhere. It now counts those that declined, and object processes that were refused.

**What failed.** The first form asked about work as a retirement does, which also waits for the objects to stop taking calls. So every notice was declined.

**Measured.** The tester's three cases passed, in one run each on a busy machine. The three small nodes served 99% before the fault, about two thirds at the worst, and 96% from 45 to 90 s after it.

**With 30 nodes.** One run of a development build had 30 nodes with budgets of 100 MB on four cores, and a bucket in a folder. There were 240 functions of 30 tenants, each with one counter.
Requests entered at any node, gave up after 10 s, and were tried three times, 1 s apart.

| Phase | Load | Attempts served | The median node's processes, MB |
| --- | --- | --- | --- |
| 30 s before | 5 requests a second, to 30 functions | All 149 | 22 to 44 |
| 85 s of overload | About 70 a second, to all 240 | 4,473 of 9,762. There were 4,731 of 503, 553 of 500 and 5 of 502 | 90 to 103; the fullest had 123 |
| The next 20 s | As before, and the last retries | 687 of 1,421 | 90, then 43 |
| 70 s more | As before | All 350 | 43 to 44 |

So it served again by itself within 20 s. All 30 nodes were ready at every look, and none was expired. Every function then answered at the first try, and no count was given twice or went back.
We didn't look at what the 500s and 502s said. The load generator shared the cores, and fell behind the 100 a second that we asked of it.

**Cost.** On a full node an object can lose its instance after one idle second. A start past 125% is refused after 2 s, not at once.

**Left.** A socket keeps a small process for its object and one for its handler, so very many functions with one silent socket each still fill a node. It then [sends requests elsewhere](full-node-says-nothing.md).
The run on 100 machines has not been repeated.

**Tests.** In `objects::overload::reclaiming`: `objects_that_sleep_until_an_alarm_keep_nobody_out`, `a_silent_socket_does_not_keep_a_crowds_memory` and `an_object_that_works_with_no_call_keeps_its_process`.
