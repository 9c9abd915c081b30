# Three runs on 277 machines

Of 300 nodes, 277 started. There were three runs, with no rehearsal between 10 nodes and these. The set-up and
the third run's figures are at the end of this file.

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
curve should show, so each core now brings its own crowd. The figures are at the end of this file.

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
Nodes that could not start a thread aborted. The runs at the end of this file have 500 requests a second and the machine to themselves.

## The install guide

It was followed by a script that takes the commands from docs/operations.md itself, on three empty Debian 12 systems. They were
containers with their own systemd, file tree and network namespace, and not separate machines. Node.js and Wrangler were copied in,
since they had no route to a registry. With 0.1.0 we then restarted each unit in turn and killed one under an on-sale: 11,538 calls,
no violation, and a longest stall of 3.1 s. With 0.2.0's archive we followed the steps again and killed a node, with no load.

## The figures up to 0.2.1

These were the manual's page on scale at 1096d86. None was measured again on later code.

### Set-up

| | |
| --- | --- |
| Nodes | 277 virtual machines of 4 cores and 16 GB, with `--memory-budget-mb 11000 --puts-per-second 50` |
| Regions | Three, with round trips of 60, 70 and 80 ms. Each tenant's clients are in its home region |
| Coordinators | Two. The leader was 70 ms from the control bucket |
| Store | One MinIO for the control bucket and 22 for logs, of 4 cores each |
| Functions | Every one is the ticket shop, with objects of its own, drawn by Zipf 0.99 within its region |
| Load | From 17 machines, rising for 105 s with every function cold, then held for 80 s |
| Fault | One node loses power at 155 s |

The machines' traffic went through tunnels that use their own cores, and their processors can differ by a factor of two. It was
one run, of commit `ad332d5`. Each client machine had its region's share of the nodes, hosts and rate:

    leasehold-check populate --cluster cluster.json --tenants 1800 --functions 30000 --regions east,west,north --parallel 700
    leasehold-check on-sale --nodes @nodes --hosts @hosts --rate 2800 --ramp 105 --seconds 185 --events 1 \
        --timeout-ms 5000 --patience-ms 15000 --audit-every 100 --summary client.json
    leasehold-check merge --timeline 10 */client.json

### Results

| Measure | Result |
| --- | --- |
| Deploying the 30,000 functions | 75 s |
| Held | 50,000 requests/s, of which 8,150 were saved writes |
| Checked | 5.6 million calls on 175,158 of 830,000 objects, with no violation |
| Requests that gave up after 15 s | 11 of 6.6 million, all before the fault, in the seconds around the end of the rise |
| Median over the run: read, write | 14 ms, 57 ms |
| Write p99: at the end of the rise, at the end of the run | 1.6 s, 0.45 s |
| Longest stall of any object | 20.6 s, before the fault. The stall of the lost node's objects was not measured apart; no request failed then |
| Nodes expired | Only the one that lost power |
| Runtime processes on a node | Median 417, most 680 |
| Redirects in the first 135 s, with 8,716 shards moved | 1,546, against 4.4 million requests |
| Store requests a second | 14,035 puts, 48 gets and 64 deletes |

At Amazon S3's $0.005 for 1,000 puts, that is $6,060 a day. Nearly all of it is each node's budget of 50 puts a second, so the
cost followed the number of nodes, and not the load. That run had no [scribes](../docs/internals/scribes.md), which make far fewer puts.

### Faults among 300 nodes

300 node processes in three regions share 20 cores of one idle machine, with 1,800 tenants. 300 of those take 500 checked requests a second, and one
object in ten has its history checked. In each region in turn, the busiest node meets a fault, and clients stop entering at it. The regions have no delay between them.

    TMPDIR=/dev/shm cargo xtask bench fleet --no-peer --rounds 1

| Commit `eea9c22` | Held for 600 s | For 120 s | For 120 s |
| --- | --- | --- | --- |
| Longest stall with a node paused for 20 s | 3.02 s | 2.92 s | 3.09 s |
| With one cut off from the coordinators for 20 s | 0.92 s | 0.56 s | 0.67 s |
| With one killed with its disk | 3.12 s | 3.29 s | 2.87 s |
| Nodes expired | 3 | 3 | 3 |

No answer was wrong and no request gave up. The long run checked 286,887 calls, with a write p99 of 123–141 ms by region. This shows the control plane and
failover at full size. The load is a three-hundredth of the 150,000 requests a second that we aim at, so it says nothing of throughput.

### Throughput by size

A checked on-sale, flat out, on one idle virtual machine with 32 AMD EPYC cores. Each node has one core, up to 20, and each of those cores
brings six shops and 64 clients. MinIO and the clients share the other 12, and all folders are in memory. No answer was wrong, and no node was expired.

    TMPDIR=/dev/shm cargo xtask bench scaling --nodes 3,20 --seconds 8

This machine's cores slow each other down. So the **control** is the same 20 cores and load as six separate clusters of three or four nodes.

| Nodes | Commit | Requests/s | CPU a request, ms | For each core, against the control | Against 3 nodes alone | Store requests/s |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | `bacc9c2` | 1,477 (1,337–1,512) | 2.0 | | 100% | 188 |
| 20, the control | `bacc9c2` | 7,731 (7,729–7,776) | 2.6 | 100% | 79% | 1,243 |
| 20 | `9f4a5de` | 6,980 (6,972–7,924) | 2.8 | **90%** | 71% | 1,223 |
| 20 | `bacc9c2` | 7,419 (6,902–7,544) | 2.6 | 96% | 75% | 1,229 |

These are medians of three alternating runs, with no failed attempt. `bacc9c2` also moved requests away from full nodes. Today's code does not, and
routes as `9f4a5de` does at this size. The aim of 85% is met against the control, and missed against three nodes on an otherwise empty machine.
What a large cluster adds is one hop for each request, to a node where its function is warm.

The other sizes have no control. Their folders were on one disk and MinIO had four cores, except at 300. That set-up holds 20 nodes to about 5,500 requests/s.

| Nodes | Commit and runs | Requests/s | For each core, against 3 nodes alone | Store requests/s | Failed attempts |
| --- | --- | --- | --- | --- | --- |
| 10 | `31bb9bd`, three | 4,159 (3,669–4,327) | 86% | 615 | 0 |
| 30, on 20 cores | `31bb9bd`, one, partly beside other clusters | 6,084 | **63%** | 1,220 | 0 |
| 100, on 20 cores | About `583f74a`, one | 4,200 | **43%** | 1,120 | 1 |
| 300, on 20 cores, with `TOKIO_WORKER_THREADS=1` | About `583f74a`, one | 1,775 | **18%** | Not measured | 1,735, nearly all timeouts |

Nodes that share a core each pay their own upkeep out of it, so the last three rows don't predict separate machines. At S3's price for puts,
60 store requests a second cost $26 a day for each node.

### Growing and upgrading

Five nodes and three coordinators of 0.1.0 take 400 checked requests a second. A sixth node joins, and then every node and
coordinator is restarted in turn onto 0.2.0. Three runs, on 12 cores of one AMD EPYC machine, with MinIO:

    LEASEHOLD_UPGRADE_FROM=/path/to/0.1.0/leasehold cargo xtask test a_fifth_more --no-capture

| Measure | Target | Runs |
| --- | --- | --- |
| Failed calls | 0 | 0, 0, 0 |
| Longest stall | 1 s | 61, 87 and 85 ms |
| Shards moved to the new node, whose share is 42.7 | 1.2 times that | 43, 43, 43 |
| Redirects, in about 14,300 calls | | 27, 27, 26 |
| Calls with more than one | 0.1% | 0, 0, 0 |

One run from 0.2.0 to a debug build of `2870f76`, on an idle machine, had no failed call, a longest stall of 275 ms and no call with two redirects.

Nodes of 0.1.0 don't count the last row, but the row above bounds it at 13 calls, or 0.09%. Stalls grow when cores or the store are
short: of four runs beside other clusters on the same cores, two stalled for 0.9 s and two missed the target, at 1.1 and 1.3 s.

A second test rolls four nodes and then three coordinators from the last release, and kills a new and an old node halfway:

    LEASEHOLD_UPGRADE_FROM=/path/to/0.2.1/leasehold cargo nextest run --workspace --all-features --test cluster \
        --run-ignored all faults::upgrade

### Regions

Three regions, with round trips of 60, 70 and 80 ms made by proxies. Each has a coordinator, a log bucket and a tenant at 80 checked
requests a second. East has two nodes and the control bucket, north two nodes, and west four. One run, on the same machine:

    cargo xtask test faults::regions --no-capture

| | East | North | West |
| --- | --- | --- | --- |
| Bytes from its nodes to other regions' nodes and buckets, in 4 s with no fault | 0 | 0 | 0 |
| Its slowest request while each region in turn is cut off for 12 s, buckets and all | 94 ms | 95 ms | 127 ms |
| Its longest stall when its machines are cut off from everything, and its shards move | 7.0 s | 4.9 s | 7.9 s |
| Its slowest request while that happens to another region | 103 ms | 141 ms | 67 ms |

A region that is cut off with its buckets keeps serving its own clients, and no node is expired. In an earlier run, during which the
machine's disk was nearly full and puts to the store failed, the longest move took 10.1 s and other regions stalled for up to 6.7 s.

### A coordinator with 1,000 nodes

1,000 members with all 131,072 shards and no tenant load share one process. They reach three coordinator processes over loopback and
TLS, on MinIO. Three runs of an optimised debug build, on the same 12 cores:

    cargo run -p leasehold-control --example crowd -- --bucket s3://empty/crowd

| Measure | Target | Runs |
| --- | --- | --- |
| Leases lost when the leader is killed with 18,796 shards moving | 0 | 0, 0, 0 |
| Shards moved when 167 nodes join 833, whose share is 21,889 | 1.2 times that | 21,605, 19,791 and 19,716 |
| From a release until every node's map shows it, slowest of 11 | 1 s | 413, 416 and 448 ms |
| The leader's CPU over five minutes at rest | 1 core | 0.40 cores, in one run |
| Store requests a second in that time, with one sweep | 50 | 47.9, in one run |

Of those requests 31 a second are the coordinators' steady traffic, and the rest are the sweep, which reads from every node's log. Its
cost with busy logs was not measured. In the other two runs the members were short of CPU by the time of the rest. One lost a lease and
made 171 requests a second, since nodes that get no answer look in the bucket for a new leader. The other is in
[the journal](slow-is-not-dead.md).

## 0.3.0 on 15 and 45 machines

Each is one run at 500 requests a second for each node, with a silent power loss, a pause and a scribe's death, and at 45 also a cut and nine new nodes. None gave a wrong answer.

| Build | Nodes; groups a node | Write p99 outside faults | Gave up after the cold start | Longest stall of a lost node's objects | Cold start's longest stall |
| --- | --- | --- | --- | --- | --- |
| 5941316 | 45; 1.6 | 1,114 ms | 2,595 | 13–23 s | Not taken; p99 1.4 s |
| 7881b76 | 15; 6 | 78–81 ms | 0 | 4.1 s (scribe), 8.4 s | About 2 s |
| 5234171 | 45; 6 | 101–170 ms | 0 | 7.1–7.7 s | 15.8 s |

The first row led to more groups (group-size.md) and a calmer balancer (whole-groups.md).

The stalls of 7 to 8 s are probably the client's in part. In the run on 15 nodes the log was sealed 3.4 s after the loss. A client keeps sending to a silent node until
one attempt has timed out, after 5 s, so a retry at 3.4 s can cost until 8.4. That doesn't explain 7.4 s for the killed scribe in the last run, whose connections closed at once. We did not trace that one.

In the last run the hottest function of all three regions stalled from second 24 to 28 on. The leader had shed a group whole at those moments, and we take it to have been that function's. It would then have met
its backlog with cold processes. A node's largest group now stays, and its neighbours go (b29a1d9). In the replay that also settles a cold start sooner: among 30 nodes at 500 requests a second,
the busiest is at 0.66–0.67 after 10 s, where it was at 0.75–0.79.

We did not go on to 300 machines, since 45 had not held.

## The runs in the manual

The hold on 30 machines had 08f5a73's rule on top of huge heaps, and the run on 45 was 4cadb8d. busy-processes.md has the four short runs that led to them. Both used the load tool's own 2 s for an attempt, where the runs above had 5 s.
That took 2 s off the stall after a cut, but only 0.1–0.4 s off those after a silent loss and a pause. So the client's timeout was not the whole of the 7 s, as we had guessed. The first of those nodes had a region's fourth busiest function, which we suspect of meeting
its backlog with a cold process. We did not trace it.

On 45 nodes, 315 attempts were retried while nine nodes joined, and 244 in the minute with no fault. The record doesn't say which errors those were. The run had 968 of "reset because it moved" in all, failovers included.

300 machines were not run. The step of 45 missed its stall and its p99 under faults, and at 100 nodes a region the hottest function gets 4,900 requests a second. A short run on 30 nodes with only ten functions (aefff37) gave the hottest 3,700.
Nothing gave up, but write p99 passed a second each time that its group had to be split further.

Making 200,000 carts beforehand was bound by cold starts, at 2,170 a second, since `--fill` took one function at a time. It now takes them in rotation (1eaa49a), which has not been timed. The later runs left it out: the load itself makes as many carts in under three minutes.
