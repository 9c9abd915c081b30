# Balancing by weight, over few groups a node

This was the design up to 0.2.1. whole-groups.md replaces its weights and its dealing of shards. Its rules for sockets and memory remain.

## The problem

Nodes should carry equal load, yet each node that owns any shard of a group has to run that group's functions. And a move cuts
WebSockets, so it needs a reason. Adding 20% more nodes may move at most 1.2 times the shards that must move.

## Options

| Way | Why not |
| --- | --- |
| Consistent or rendezvous hashing | It has no state and moves little, but it puts every group on every node, and can't move a hot object's neighbours |
| Work out the best layout each round, and move towards it | Small changes in load give a different layout |
| **Give from nodes above the mean to nodes below it, with thresholds far apart** | Chosen. A taker never passes the mean, so the moves are about those that must be made |

Only the last was built. Load is kept by shard, not by node, so a move shows in both totals before either node has reported again.

Groups are placed when first used. Placing them all at the start gives the first node of a new cluster 131,072 shards and takes
most of them back as the others join.

## What went wrong first

These are from the core's tests (`crates/coordinator/src/leader/tests/placement.rs`), at the time with 64 groups of 2,048 shards.

| Rule | What happened | Now |
| --- | --- | --- |
| Deal each new group evenly to a fixed number of nodes | On 300 nodes, 57 groups of five left 15 nodes empty, to be filled from scraps | Deal up to the share that a node would have with every group in use |
| No donor goes below the mean | One node among 300 stuck at 126 shards of 389: every other node was under one shard above the mean. A lone newcomer would have been owed a shard of every group | A donor to a new node gives 15% of the mean. A lone newcomer fills from at most three groups |
| Shed as soon as the smoothed load is 25% over | Load that rotated among three nodes every 2 s moved 440 shards | It must last 6 s, and none moves |

With those rules, and still 64 groups, adding 20% more nodes moved 0.98 to 1.00 times the new nodes' share, on 5, 10, 100, 300 and 835 nodes, idle
or under Zipf load. The idle fleets of 300 and 835 ended with 1.24 and 1.11 groups a node. With 512 groups (see group-size.md) the same test moves 0.87 to 0.99 times the share.

The idle weight of 0.5 a shard and the floor of 500 for shedding are judgements, not measurements. They keep a cluster with light
traffic from moving anything for the sake of symmetry.

## Memory

On 277 machines some nodes wanted 1,400 processes and were never relieved, since their calls were ordinary. We built two ways, and ran
both in the core's test: 60 nodes, one of which needs 1.57 times its memory for two large groups, where a part of a group needs the
square root of its share, and reports lag by 30 s.

| Way | Shards moved in 15 minutes | The fullest node |
| --- | --- | --- |
| Add memory to the weight: 1,000 times the cube of the share in use | 12,364 | Under 0.9 in 12 s, then up to 1.89, and stuck at 1.08 for seven minutes |
| A step of its own: part of the busiest group to one taker, then wait 36 s | 448 | 0.79 after 162 s |
| **The same, but the whole group, to as few takers as have room** | 256 | 0.93 after 12 s |

Weight fails because it assumes that what a donor loses a taker gains. Memory doesn't add up so: thin slices of a large group cost each
taker most of it, and the balancer deals in thin slices. The first two were not committed.

Nodes don't report which group is the large one, so calls stand in for it. In a run where no group had calls, that took 15 wrong or
partial steps and ten minutes. It also treats all nodes' budgets as equal.

## Sockets

The balancer once moved a room while 20,000 sockets were joining it. A fixed limit on sockets would stop a chat service, whose every
shard has hundreds, from ever filling a new node. So the limit is four times the node's median shard, and the emptiest go first. Two hot
shards on one node must still part, but not while sockets are joining. A crowd that arrives within one report, 2 s, is not yet seen.

What is counted is any call that stays open after its answer. After a full disk, a node took back a third of the shards and at most one
of 60 registers, though only 20 had a WebSocket, so we believe that finished RPC calls linger in that count. A new node then gets its
share of shards but the quieter ones, until shedding evens out the load. We did not confirm it.
