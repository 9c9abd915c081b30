# How many groups, and starts in turn

## The problem

We began with 64 groups of 2,048 shards, so a group would hold about 470 functions when a cluster has 30,000.
The first run on separate machines showed what that means. It had 10 nodes of 4 cores and 16 GB, and the target density of 100
functions a node, every one a copy of the ticket shop, under Zipf traffic climbing to 3,000 requests/s.

| Run | Processes a node | Memory a node | Result |
| --- | --- | --- | --- |
| First version | 400–940, later 1,314 | 4.5–10.5 GB, later 14.5 GB | Fewer than 10 answers a second. Healthy nodes lost their leases |
| Starts in turn, object processes within the budget, requests sent to a function's home | 590–740 | 7.4–9.7 GB | No lease lost. About 3,000 requests/s, with p99 of 3–10 s |

The first run was congestion collapse, with three causes.

1. **Starts had no bound.** A start is about 50 ms of CPU on a quiet machine, and took 425 ms on average in the second run. With
   hundreds going at once, none finished inside a client's timeout, and warm functions shared the processors with them all.
2. **The node had the same priority as its 900 children,** so its renewals were late.
3. **Object processes were exempt from the memory budget,** on the argument that their objects can live nowhere else. That is
   true only while they have objects.

The second run still started 8 processes a second on each node, because its working set didn't fit: 517 object processes and 223
stateless ones against a 10 GB budget. A function's objects hash over its whole group, so a node that owns any of a group's
shards ends up running all of the group's functions that have objects.

## Options

| Option | Object processes on a node, at 300 nodes and 30,000 functions | |
| --- | --- | --- |
| 64 × 2,048 | 526 for each group that it has a slice of: 6 GB. Balancing gives most nodes two or more | A group needs at least 5 nodes, and one slice of a busy group costs as much as a whole quiet one |
| 64 × 2,048, a tenant's functions sharing a process | About a third of the memory (17 functions took 40 MB in a trial) | One function's deploy, loop or crash would reset its siblings' objects |
| **512 × 256** | 62 for each group. The placement tests give 3.2 groups a node when quiet | One tenant can use at most 256 nodes |
| No groups | Nearly all 30,000 | |

The first column is arithmetic; only the first and third options were run. We chose the third. On 277 nodes it gave a median of
295 object processes a node, and 67 starts a second in the whole cluster once warm (scale.md). It keeps the 131,072 shards, needs
no new mechanism, and makes the step by which a node's process count grows eight times smaller. The cap of 256 nodes for one
tenant's objects is far above anything that the targets ask for. The 64-group version is the tag `baseline`. This could only be changed before
a release, since the group is part of where an object is stored.

## Then 4,096 groups

Once quiet functions ran together with their objects, the balancer moved whole groups, and 512 became too few. Runs on 30 nodes hid that, since their 180 tenants had
a group each, six to a node. At 300 nodes a node would have 1.6 groups of 62 functions. So we ran 45 nodes with that shape (72 tenants, 4,500 functions, 22,500 requests a second, 5941316).

| | 30 nodes, 6 groups of 17 functions each | 45 nodes, 1.6 groups of 62 each |
| --- | --- | --- |
| Write p99 with no fault, after the first minute | 69–73 ms | 470–1,740 ms |
| Median machine's CPU | 52% | 82% |
| Longest stall of a lost node's objects | Not run | 13–23 s |

The machines differed too, so not all of that is the shape. But a group was a third of a node's room, so no placement was even, and each move started 62 processes.
The same groups changed hands every 5 s (whole-groups.md).

| Option | |
| --- | --- |
| A narrower run of shards for each tenant within its group | The balancer, routing and the reports would all need a second unit |
| Fewer shards in a group | It changes where stored objects are |
| **More groups** (d4c8ebd) | Nothing stored moves. Numbers from 512 up are new, so they wait for control format 2 |

A cluster opens eight groups for each node, so a small one has no more than before. Tenants that already share a group still do.
We had written that the count could only change before a release. That holds for a group's size, and not for their number.

## Wrong guesses

- We thought that a node in a tenant's group should run that tenant's stateless requests itself whenever it had memory to spare,
  to avoid depending on a second node. That multiplied cold starts by the width of the group, just when the node could least afford
  them. It now does so only while it runs fewer than 32 processes, or for a function that is busy there.
- We blamed the page faults on `fork` copying the node's address space. The launcher already used `CLONE_VM`, and the node had
  12,000 faults to workerd's 2.9 million.
- After the change, a dead node's shards went to 6 heirs and not 8, because one neighbour won for several of its groups. Heirs
  now take turns until there are 8.
