# Where a failover's seconds go

## The problem

[The audit on 28 machines](audit.md) stalled objects for 16.6 s when the coordinators died with a node, and requests gave up when four nodes of 18 died.
The servers' logs account for the first so:

| Step | Seconds | Cause | Now |
| --- | --- | --- | --- |
| The coordinators are down | 3.0 | The fault | |
| Finding the end of the last leader's log | 3.6 | After each signpost a standby read the two slots behind it, found them trimmed, and took the log for still. It looked farther only 0.7 s later | A jump is followed by another at once (7946f61) |
| Watching that log stand still | 1.3 | A live leader must not be deposed | |
| Waiting out the dead node's lease | 3.2 | A new leader doesn't know when it was last renewed | 2.0 s (f02b561) |
| Sealing and folding | 0.3 | | |
| Starts, restores and the backlog | About 5 | No heir was warned, since only a node that had spoken in this term could be thought to be failing. And each function was started more than twice | Heirs are warned (40e50b6), and requests wait (204d309) |

The second and last rows are what is left once the others are taken from the logs' times. On real processes a restarted coordinator now leads 1.7 s after its start.

A renewal is granted only once a later entry is saved. So a successor that had read the sealed log's last entry may count every lease from then. We first left that, since
live nodes need time to find the new leader. Now 1.2 s of it counts, and only while no more than three nodes are unheard. In the simulation the stall fell from 5.5 to 4.2 s.

## Each function was started more than twice

While a group had no owner its requests ran apart, in a process that was started for them on a stand-in. Their calls could only wait. Those starts took the
cores that the heirs needed for their own. Six nodes of one core each ran 300 shops at 900 requests a second, and two were killed. They had about 105 functions.
Each row is one run, on a machine with a load average of 30 to 60.

| Build | Load before the kill | Starts | Longest stall |
| --- | --- | --- | --- |
| 5941316 | 40 s; 100 s | 251; 253 | 6.3 s; 6.8 s |
| A quiet function's request waits at its node for the heir (204d309) | 40 s; 100 s | 227; 190 | 5.6 s; 5.9 s |
| With the one pool and the rest of that hour's changes (f63ef62) | 60 s | 126 | 5.4 s |

A request may wait only if its path is known to call objects, which a node that has never seen the path can't know. So the owner names up to eight such paths in reply to
any offer. We did not find what took the count from 190 to 126.

| Option | Why not |
| --- | --- |
| Hold every request of a function with objects | Its stateless paths would stall |
| Hold a busy function's requests too | Where requests overlap, a path that only fetches from elsewhere looks as if it called objects |
| Give a warned heir only a bonus in the ranking | It is b262fb5 again. It can't tell a slightly fuller heir from one that was warned of everything. A warned heir now keeps its groups up to 1.5 times its share |

With one node of the six killed at 1,600 requests a second, which kept them 60% busy, the longest stall was 4.7 s, and latency was normal 6 s after the kill. With the
coordinator killed too, and back 3 s later, the heirs had the groups after 8.3 s, and the second busiest shop still stalled for 15.3 s. Its backlog of about 800 requests fell on one heir,
which had half a core to spare.

## The backlog went to one heir

We took that backlog for a limit of the hardware. Each node's CPU and processes, second by second, showed otherwise: one heir had gone from 31 processes to 66 and was full for
ten seconds, while the other three were at 50 to 70% and started next to nothing. A new leader has never had the dead node's report, so its groups weighed nothing, and the idlest node stayed the idlest
however many it was given. Such groups now count as average (e79c5c7). Also, a call that was held for the heir ran even if its client had timed out and sent another. It is now dropped (824258d).

Five nodes of one core each ran 150 shops at 750 requests a second, which kept them about half busy. Clients waited 5 s for an attempt. The owner of the busiest shop was killed.
These are the longest stalls in release builds, on a machine with a load average of 20 to 100.

| Killed with it | aefff37 | With the shorter wait and the dropped calls (37eb7c2) | With average weights too (e79c5c7) |
| --- | --- | --- | --- |
| Nothing | 5.3, 4.2, 4.1 s | 5.2, 5.0, 4.2 s | 3.9, 4.4, 4.4 s |
| The leader | 12.1, 8.0, 10.2 s | 7.6 s | 3.7, 5.8, 6.2 s |
| Every coordinator, for 3 s | 27.8, 23.6, 10.9 s | 13.5, 20.3, 16.2 s | 8.5, 10.2, 11.2 s |

The last column also has the door's one limit (adeff9e), and we did not part the two. In its first and last rows the runs did not alternate with the others.
When the nodes were 80% busy or more before the kill, the rest had no room, and stalls were 30 s or more with either of the first two builds.

| Option | Why not |
| --- | --- |
| Log each group's weight for a successor | It is exact, but changes a stored format, and every entry would grow with the fleet |
| Scatter a group that has a backlog | Its functions then run apart at twice the CPU, and every heir starts them |

## A scribe's death is not slower

On 45 machines in three regions, a killed scribe's objects stalled for 7.4 s. With 13 nodes on one machine, in one region, they stalled for 3.3 s (aefff37) and 3.8 s (e79c5c7, at half as much load again), and the settling took 0.3 and 0.4 s.
On 18 machines in one region the losses of one or two nodes cost 3.9 to 5.6 s (aefff37), with 0.2 to 0.4 s of settling. So being a scribe doesn't explain it. We could not add
delay between regions on one machine, and the cause is still unknown.

## Requests that must not wait

These were run again on aefff37, with a mock store, once each.

| Case | 0.2.1 | Longest stall now |
| --- | --- | --- |
| One request of a failover is never answered: a read of the log, a pack's put, an heir's read | 34 s | 4.7, 4.4, 4.4 s. A failover no longer lists a log |
| Listing the leader's log takes 5.5 s | No successor | One successor |
| The store allows one write a second to a key, and a node loses it | | 3.3 s |
| The first name server goes silent, and the store closes its connections four times | All writes stop | 0.6 s |

## A leader far from the bucket

Sealing and folding takes some 25 round trips. On 45 machines it took 0.2 s in the leader's region, and 1.9 and 2.1 s from 70 ms away. A node that shares the bucket now does it (b44e666).
The leader joins in after 0.6 s, since the job is safe to do twice. We have not timed that on separate machines.

## Balancing stood still for 58 s

After the loss of every machine, five nodes had about 350 functions each to start. Two seconds later the leader recalled five groups from each, and a node hands over one batch
at a time. An object that was still waiting for its process could leave only once that process had answered an order, so the release stood in the queue of starts. That reading fits
the logs, and was not reproduced. A process that has yet to start has been granted nothing, so its objects now leave at once (dad4e1c).

One survivor among many crashed nodes was still given everything, as the only node that was not held off. A fault that more than three nodes share now holds none of them off when groups need heirs (40e50b6).

That leaves the cold start itself. With every process of the six nodes killed at 1,200 requests a second, requests were slow or failed for 26 s, and 818 processes were started for 300 functions. New nodes know no paths, so
nothing waits. Holding unknown paths too, when many functions have no owner, gave 833 starts, and was dropped. We don't know what starts the rest.
