# A failover at peak

## The problem

A node dies with 6,000 open objects of 100 functions and six tenants. Each object's client gives an attempt 2 s, and ignores `Retry-After`. The store takes 25 ms.
All should be back in 5 s on four heirs of four cores, and in 8 s on heirs of one. **The first is on the line, and the second is missed.**

## The timeline and the roofline

This is 0.3.0, with half the objects on two heirs of one core, on a busy machine. The CPU is that of the heir with two groups: 2,000 objects and 33 functions.

| Seconds after the kill | What happens | CPU, s |
| --- | --- | --- |
| 0 to 1 | Stand-ins start the handlers, at about 23 ms each | 0.8 |
| 1.7 to 3 | Warned heirs start the objects' processes, in time | 0.6 |
| 3.0 to 3.4 | The lease has ended. The log is sealed and folded | |
| 3.5 to 8.4 | workerd opens the objects | 1.9 |
| | The node restores and relays, and refuses 12 attempts for each object | 1.5 |
| | Handlers run, for clients that have left too | 0.7 |
| | Every node starts every handler | 0.6 |

Without the refusals and the last row, about 3 s of CPU is left, so one core could finish at 6.5 s and four at 4.3 s. Most of an opening is SQLite's and workerd's.
The node's profile is flat.

## What was tried

### Less memory for each database (kept)

Page faults were a ninth of the objects' processes. SQLite sets aside 20 pages and a lookaside of 48 KB for each connection, and the capture library can configure both.
Four variants took turns on one core, twice.

| | KB an object | New object, µs | 900 statements of a busy one, µs |
| --- | --- | --- | --- |
| The defaults | 254 | 1,514; 1,395 | 3,087; 3,808 |
| Pages on demand | 176 | 1,501; 1,369 | 3,080; 3,681 |
| And no lookaside | 130 | 1,478; 1,369 | 3,515; 4,297 |
| **And a quarter of the lookaside** | 143 | 1,488; 1,373 | 3,000; 3,694 |

We expected CPU, and got 2%. It is kept for the memory.

### Settling during the lease (0189805, reverted)

If a node's port refused the leader and its peers missed it, its log was settled after 2 s. From expiry to the first answer fell from 0.4–0.6 s to 0.3–0.6 s.
It also [lost writes](bugs/sealed-during-its-lease.md).

### Not built

| Option | Why not |
| --- | --- |
| Heirs open objects during the lease, and hold their output | It needs the early seal |
| Read the dead node's log while it is suspect | It is safe, and saves perhaps a quarter of the settling's round trips |
| Held calls wait for news, and don't each redial | They cost a fifth of a core, mostly while the heir has little else to do |

## On a quiet machine

Release builds on 32 AMD EPYC cores, alternately. 4ce7c89 has both changes above, the one queue for overload, and placement by demand.

| Heirs' cores | | Last answer, s | Processes started | Attempts refused |
| --- | --- | --- | --- | --- |
| 4 | 0.3.0 | 5.2; 4.7; 4.6 | 333 to 381 | 0 |
| 4 | 4ce7c89 | 4.7; 5.0; 5.0 | 367 to 371 | 0 to 11 |
| 1 | 0.3.0 | 11.0; 12.1; 12.9 | 370 to 373 | 76,000 to 85,000 |
| 1 | 4ce7c89 | 12.7; 12.8; 11.7 | 517 to 528 | 50,000 to 59,000 |

So nothing was gained. 200 processes are needed. The new placement took the retries for a sale, and split the groups that it had just failed over.

## What is left

An unmerged trial had entry nodes treat a function's requests as a backlog for 6 s after its only owner was lost: they stayed with the stand-in, and counted as demand only once answered.
On heirs of one core it started 326 processes and ended at 9.5 s. That was one run of a debug build on a busy machine, with no control, and it was not tried on a sale.
The door still refused 73,000 attempts, which is probably the next largest cost.
