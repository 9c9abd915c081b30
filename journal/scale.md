# Three runs on 277 machines

Of 300 nodes, 277 started. There were three runs, with no rehearsal between 10 nodes and these. The set-up and
the third run's figures are in docs/scale.md.

| Run | Code | Aim | What happened |
| --- | --- | --- | --- |
| 1 | 7e4f7d5 | Rise to 150,000 requests/s in 200 s | Answers levelled off near 60,000 a second. From about 95 s, 159 nodes were expired within 40 s. We stopped it, so its history was not checked |
| 2 | 7e4f7d5 | Rise to 42,000 in 210 s | Some nodes wanted 1,400 object processes and others 60. We stopped it at 27,000 requests/s, unchecked |
| 3 | ad332d5 | Rise to 50,000 in 105 s, hold, lose a node | Held, with no violation and no healthy node expired |

## The bug: tenants that are created together

The leader gave a new tenant the emptiest group, and opened another group only if that one had a tenant. But a tenant enters the
catalog a round trip after it is given a group, so 400 concurrent creations all saw the same empty group. 1,800 tenants landed in 37
groups of the 480. In run 2 the median group had 1 tenant and the fullest 187, and the overloaded nodes that we sampled each held a slice of
such a group: 2,600 functions. No test had created tenants concurrently. The leader now counts the places that it has promised.
With that, the same command gave 478 groups, 400 to 444 shards on every node, and no move.

For run 1 we worked round the bug by creating a second set of tenants three at a time. That gave 478 groups, but the first set's 37
groups stayed, and we did not look at how the tenants were spread. Some nodes wanted over 1,000 object processes, as in run 2. So
run 1 does not tell us where a well-placed cluster gives out.

## The expiries in run 1

When the expiries began, the median node was at 94% CPU and the control bucket's MinIO at 100%. That store also served every
function's code, and a small second cluster. Two explanations fit, which that run could not separate.

- Renewals were late because the nodes, and the tunnels that share their cores, were saturated.
- The leader's puts were slow, so its answers were. A node that has had no answer for 0.8 s stops renewing and only says hello. That
  rule exists for one-way cuts, and on a slow control store it may turn slowness into expiry.

Either way it fed itself: each failover makes heirs start processes, and each start reads code from the same store. slow-is-not-dead.md
reproduces it, and has the fix.

Run 1 also showed 180 object processes on one node killed for "did not let go of an object that is moving". The 3 s that a process
gets in a move is too short on a saturated node, and the kill adds a start. Run 3 had none by 135 s.

## Wrong guesses

- On seeing 1,400 object processes we blamed the balancer for giving light nodes slices of many groups. No node had more than 9.
- We expected the log stores to be the first limit, and gave them 22 machines. The control store, which we gave one, filled first.

## Scaling on one machine

`cargo xtask bench scaling` needs no fleet. It gives each node one core of a 32-core machine, up to 20, and beyond
that shares the 20 out. The first version (c6db108) drew one crowd over all functions by Zipf 0.99. Three runs, on an idle machine:

| Nodes | Requests/s for each core | CPU for each request, ms |
| --- | --- | --- |
| 3 | 375, 442, 509 | 2.0–2.6 |
| 10 | 338, 368, 376 | 2.6–2.8 |
| 20 | 241, 131, 238 | 3.2–4.0 |
| 30, on 20 cores | 167, 161, 284 | 3.2–4.8 |
| 100, on 20 cores | 194, 187, 240 | 3.9–4.8 |

No answer was wrong and no node was expired, but at the larger sizes up to 1,400 attempts a run timed out after 10 s, and the cores were
not full. We read that, without a profile, as clients queueing on the hottest seat map: with one crowd its load grows with the
cluster, while it keeps one node's core, shared with a hundred other processes. That is a true limit, but not the one that a scaling
curve should show, so each core now brings its own crowd. docs/scale.md has those figures.

The same runs failed 11 to 79 calls a size with "reset because it moved". A move gave calls in flight 0.4 s, and on a saturated node
they queue for longer. A longer fixed wait would stall the neighbours of every long poll. So the wait is renewed only while a tenth of
the calls finish in each 0.4 s, up to 4 s.

## Why 20 nodes did 57%

My guess was the system: functions spread over every node, and so running cold. That is backwards. In a cluster of three every node runs
every function, 36 processes a core. From nine nodes on a group starts on two of them, and a core has 28.

The control is the same 20 cores and crowds as six separate clusters. Single runs, as requests/s and the share of the nodes' cores in use:

| Set-up | One cluster | Six clusters |
| --- | --- | --- |
| Folders on the one disk, MinIO on four cores | 5,344, 88% | 4,578, 83% |
| Folders in memory, MinIO on the clients' cores too | 7,082, 99% | 7,447, 99% |

Two things were the machine's. The idle time was the store, or the one disk that it shares with every node's objects; we changed both at
once. And a busy core slows its neighbours: a request that costs 2.0 ms on three cores costs 2.7 on twenty with no link between the clusters at all. A
loop in Python did 1,661 turns a second on each of 3 cores and 1,394 on each of 20.

What is the system's is a hop. On 20 nodes nearly every request is forwarded to its function's home, which makes the node's share of the
CPU 33% against 24%. The workerds are fewer and warmer, and give most of that back.

### Spilling from a full home

The nodes were unevenly full, and 0.2.0's spilling could not help, since it acted only on requests that would run where they entered. So
583f74a and a0ed833 let the entry node send a request to a less busy node than its home, with a chance that grew with the difference.
Requests/s, and the share of the cores in use:

| | With | Without |
| --- | --- | --- |
| 12 nodes, side by side | 4,032, 96%; 4,275, 98% | 4,094, 95%; 3,658, 89% |
| 20 nodes, in turn (bacc9c2 and 9f4a5de) | 7,419, 98%; 6,902, 97%; 7,544, 98% | 6,980, 96%; 7,924, 97%; 6,972, 96% |

It fills about one more point of the cores, and may prevent the odd bad run, but the ranges of throughput overlap. 4375d43 removed it. Its
likelier use is latency below saturation in a large cluster, which we did not measure.

### More nodes than cores

At 100 nodes the node processes take half of the 20 cores, against a third at 20. At 300 they take the same half for 6 requests a second
each, and the balancer has spread each function's objects over 15 nodes, since there are only 60 tenants to fill them with. These sizes show
what a node costs when it has almost nothing to do. They say little of nodes with cores of their own.

| Also tried, side by side on 12 nodes | With | Without | Verdict |
| --- | --- | --- | --- |
| The batch policy on a node that many light tenants fill | 4,526; 4,252 | 4,369; 4,026 | 4–6% more. Not taken: quiet tenants would wait for it, and we did not measure their latency |
| Never start a function on a node just because it is busy there | 4,304 | 4,239 | Nothing |

Not built: letting an answer renew "ready", which saves at most one question in five forwards at 20 nodes and fewer beyond; and giving
`request.cf` a header of its own, so that HPACK sends it once. A profile puts each near 1%.

## 300 nodes on one machine

`bench fleet` keeps the scenario's nodes, tenants and regions, and gives up its load. The first attempt had 900 requests a second, sent every node's store
traffic through one proxy, and shared the machine with other work. The rig ran out of its 20,000 descriptors, and then the machine of its 32,768 process ids.
Nodes that could not start a thread aborted. The runs in docs/scale.md have 500 requests a second and the machine to themselves.

## The install guide

It was followed by a script that takes the commands from docs/operations.md itself, on three empty Debian 12 systems. They were
containers with their own systemd, file tree and network namespace, and not separate machines. Node.js and Wrangler were copied in,
since they had no route to a registry. With 0.1.0 we then restarted each unit in turn and killed one under an on-sale: 11,538 calls,
no violation, and a longest stall of 3.1 s. With 0.2.0's archive we followed the steps again and killed a node, with no load.
