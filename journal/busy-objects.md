# A slow object with impatient callers

## The problem

The node sent every admitted call straight to the object's process, up to 1,024 of them. workerd reads one connection in order and drops nothing.
So with calls of about 8 ms and callers that wait 2 s, every answer came too late, and the process's other objects waited behind the same queue.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A limit on calls in flight for each object | Long polls and objects that call each other back would block for good |
| The same, while the process is busy | A process that is short of CPU doesn't look busy, and one may be busy with other objects |
| Refuse whatever has waited a second | A burst of patient callers is served whole on Cloudflare |
| **Batches, each followed by a ping on the same connection** (272c498) | The ping shows that calls have started, whatever they then wait for |

Dropping only the calls whose callers have gone is not enough, since the next in line is about to lose its own. So once four callers have left, the wait is cut to 0.5 s.
Only callers in stateless processes count, and the longest wait is in CPU time: [starved cores](memory-budget.md#starved-cores) showed why.

## Measured

One run each of a dev build, three nodes on 8 cores of a busy machine. The object's own speed varied threefold with that machine's load.

| Callers | Answers a second, before (ea80298) | After | Slowest call to a neighbour, before | After |
| --- | --- | --- | --- | --- |
| 100 | 35, falling to 0 | 117–137 | 8.3 s | 0.14 s |
| 500 | 0 | 142–159 | 11.6 s | 0.77 s |
| 1,500 | 0–1 | 111–145 | 10.2 s | 0.97 s |

With 500 and more, some of the neighbours' requests were refused at the door, since they share the function's lane there. Native calls are not paced, but an
object takes at most 256 at once, and a busy process soon gets no more requests.
