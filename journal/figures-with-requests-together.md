# Figures of the builds that ran requests together

These were the manual's figures until running together was [turned off](running-together.md#turned-off). "This release" in them means builds shortly before 0.3.0, with it on.
The manual has the [methods](../docs/internals/benchmarks.md).

The figures are from virtual machines with 32 AMD EPYC cores, with MinIO on four of them and its data in memory. The systems took turns, unless a table says otherwise.
No figure is from the release itself. The peak of many tenants and the three other shapes are from an earlier build. The rest of those tables, one hot tenant and
flat out are from one that also kept large heaps in huge pages. The release [does not](a-spikes-first-seconds.md#huge-heaps-were-taken-out), so its cold starts may be slower.

## Many tenants

| Build | Requests/s | Saved writes/s | Write p99 of each run, ms |
| --- | --- | --- | --- |
| This release | **6,600** | **1,071** | 50, 112, 61 |
| | 7,000 | 1,129, and some requests gave up | 819 |
| 0.2.1 | **630** | **103** | 87, 101, 98, 85 |
| | 720 | 120 | 131 |

The peak is **about 10 times** 0.2.1's. Each build missed the limit once at its peak rate, and the first run at 6,600 had no run of 0.2.1 next to it. The nodes' cores are then 82-90% busy.

CPU and memory are from `--rate 1500 --short --seconds 20`, with the two builds side by side on halves of the machine. Its host was taking CPU away, so only the ratios mean much.

| Each run | This release | 0.2.1 | Ratio | Target | The floor, one run of 60 s, alone |
| --- | --- | --- | --- | --- | --- |
| CPU µs a request | 2,842; 2,456; 1,786 | 5,864; 5,028; 3,966 | 0.45-0.49 | 0.4: **missed** | 909 |
| MB a node | 1,940; 1,951; 1,939 | 5,159; 5,203; 5,193 | 0.37-0.38 | 0.67: met | 1,925 |

One node at 250 requests/s, in short runs of 10 s after 10 s, which end before the first full collection. Medians of three, with other clusters on other cores:

| Measure | CPU µs a request | 0.2.1 | Write p99, ms | 0.2.1 | MB | 0.2.1 |
| --- | --- | --- | --- | --- | --- | --- |
| `many-chats` | 1,518 | 1,925 | 7.7 | 9.0 | 2,226 | 2,201 |
| `many-orders` | 3,514 | 3,606 | 17 | 20 | 2,522 | 2,466 |
| `many-bundles` | 1,996 | 3,408 | 12 | 26 | 4,935 | 9,265 |

## One hot tenant

One shop on three nodes of 2 cores, for 60 s after 30 s, with one run at each rate: `cargo xtask bench on-sale --rate 3340 --no-peer --timeline 1`.
Each run starts cold, at its full rate.

| Build | Requests/s | Saved writes/s | Write p99, ms | CPU µs a request | Attempts refused or timed out at the start |
| --- | --- | --- | --- | --- | --- |
| This release | 3,160 | 514 | 86 | 1,526 | 0 |
| | **3,340** | **537** | 58 | 1,401 | 22,118, over 8 s |
| | 3,600 | 580 | 154 | 1,412 | 9,097, over 6 s |
| 0.2.1 | **2,500** | **407** | 61 | 1,763 | 0 |
| | 2,630 | 423 | 113 | 1,825 | 0 |
| | 2,800 | 449 | 180 | 1,691 | 0 |

The peak is **1.3 times** 0.2.1's, so the target of 1.6 is **missed**. A tenant starts on one node, and takes about 5 s to spread. Near the peak rate, some
buyers of those seconds give up after the benchmark's 3 s.

## Flat out

256 clients on three nodes of 2 cores, for 5 s from 6 s after the objects exist: `cargo xtask bench reads hot hello --timeline 1`. The *peer* is the same workerd in its cluster mode. Each run is listed.

| Measure | This release | The peer | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| `reads`: warm reads/s of 1,000 objects | 9,501; 10,071; 10,153 | 7,110; 8,250; 7,027 | 1.4 | 1.2: met |
| CPU µs for each | 592; 538; 564 | 780; 661; 778 | 0.72 | |
| `hot`: CPU µs for a write to one object | 906; 856; 506 | 631; 648; 710 | 1.3 | |
| `hello`: CPU µs for a stateless request | 141; 173; 136 | 111; 111; 104 | 1.3 | |

- 0.2.1 made 6,727, 6,418 and 6,934 reads a second. The peer has made up to 8,657 on other machines of this kind, against which the ratio would be 1.16.
- Until the tenant has spread, in the first 5 s, reads run at 3,000-7,000 a second.
- The rates of `hot` and `hello` were not recorded in these runs, so their targets, 2 and 0.6 times the peer's, are **not shown to be met**.

## Past the peak

Three nodes of 2 cores have 18 tenants and 150 shops, with MinIO on one core. Clients wait 2 s for an attempt, obey `Retry-After`, and give up after 30 s.
Other work shared the machine (load average 30 to 115), so the nodes' speed varied about twofold. Their peak was about 2,200 requests a second in one run.
Each run is listed, and none had a wrong answer. The build is from a few commits before this release.

    leasehold-check on-sale --nodes @nodes --hosts @hosts --events 1 --audit-every 10 \
        --rate 1000 --ramp 12 --steps 16=20000,46=1000 --seconds 58

| Case | Measure | Runs | Target |
| --- | --- | --- | --- |
| 20,000 requests/s for 30 s, after 1,000 | Answers a second in the spike | 2,246; 3,345; 2,821 | 85% of peak: not settled, since the peak varied too |
| | Seconds after it until no new request is retried | 2; 3; 3 | 5: met |
| | Longest stall of a tenant that stays at 20 requests/s | 0.63; 0.54; 0.33 s | 1 s: met |
| | Longest stall of a seat map's reads | 5.4; 3.9; 4.0 s | 5 s: **missed** once |
| | The same for writes, and how many of 142 maps were over 5 s | 12.8 s, 12; 8.5 s, 5; 11.2 s, 12 | 5 s: **missed** |
| The store is paused for 30 s, at 1,000 requests/s | Seconds after it until no new request is retried | 7; 3; 6 | 5: **missed** twice |
| | Until write p99 stays under 250 ms | 12; 6; 16 | 5: **missed** |
| Every node and the coordinator are killed and restarted, at 1,200 requests/s | Longest stall | 11.0; 14.0; 10.6 s | 15 s: met |
| A cold cluster gets 2,000 requests/s at once | Longest stall; until no new request is retried | 10.1 s; 25 s | |

Most of a spike's buyers are never served: they are told to stay away for longer than they will wait. Clients with more patience were not measured.

Memory, in one run each on 2 to 4 cores. The cases are scripts that are not in this repository; `cargo xtask test objects::overload::` runs small ones of the first two.

| Case | Budget, MB | The node's processes, MB | Other tenants |
| --- | --- | --- | --- |
| 25,000 alarms fall due together, and the last runs 26 s late | 2,000 | At most 1,721, sampled every 5 s. The node itself had up to 169 | No failure. The slowest write took 108 ms |
| 17,280 new objects in 30 s | 1,000 | 800 at the end | No failure |
| 250 buyers make 10,361 carts in 30 s, and 677 attempts get 503 | 1,000 | 861 at the end | None was run. The shop's `/health` was served afterwards |

## On many machines

Leasehold is designed for 300 nodes. The largest run of this release had 45, and 52 at its end, at the same load for each node.
Nothing here shows how 300 behave. [The journal](scale.md) has larger runs of earlier releases, at lower rates for each node.

### Set-up

| | |
| --- | --- |
| Nodes | Virtual machines of 4 cores and 16 GB, with `--memory-budget-mb 11000`. The round trip within a region is 3 ms |
| Coordinators | Three |
| Store | One MinIO for the control bucket, and others for logs, of 4 cores each, with their data in memory |
| Functions | For each node, 100 ticket shops of 6 tenants, drawn by Zipf 0.99 within their region. Each has one seat map, and buyers make new carts |
| Load | At a fixed rate, rising in 30 s on a cold cluster. A client waits 2 s for an attempt, and gives up after 15 s |

The machines' traffic went through tunnels, which took about half a core of each node. Their speed differs by up to twofold between runs. Each result is one run.
[Load testing](../docs/internals/load-testing.md#a-whole-run-on-many-machines) has the commands.

### 30 nodes

One region with one log store. The build also kept large heaps in huge pages, which the release does not.

| Seconds | Requests/s | For each node | Saved writes/s | Write p50 | Write p99 | Puts/s | Retried | Gave up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30-60, just after a cold start | 15,007 | 500 | 2,445 | 27 ms | 479 ms | 262 | 998 | 0 |
| 60-660 | 14,997 | 500 | 2,444 | 27 ms | **98 ms** | 257 | 0 | 0 |
| 660-690 | 18,743 | 625 | 3,038 | 28 ms | 91 ms | 255 | 0 | 0 |
| 690-720 | 22,493 | 750 | 3,668 | 40 ms | 5.3 s | 270 | 42,631 | 720 |

The aim for write p99 is 100 ms, at up to 750 requests a second for each node. It is met at 500 with nothing to spare: in the held load, each 20 s had a p99 between 70 and 131 ms,
and shorter runs of nearby builds on other machines had 89 to 283. It is **missed** at 750, where the second busiest function stalled for 16 s.

No node was expired, and 9.5 million calls on 120,946 of the 1.1 million objects were checked with no violation. Measured from outside in the held load, the median machine used 65% of its cores and
the busiest 81%. The clients used 30% at most, and began under 1% of requests late.

At Amazon S3's $0.005 for 1,000 puts, 257 a second cost $111 a day. With [scribes](../docs/internals/scribes.md) that number hardly follows the load.

### 45 nodes in three regions, with faults

The regions were 60, 70 and 80 ms apart, and each had one log store and one coordinator.

| Seconds | What happened | Requests/s | Saved writes/s | Write p50 | Write p99 | Puts/s | Retried |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0-60 | Cold start, with stalls of up to 7.5 s | Rising to 22,500 | | 27 ms | 770 ms | 692 | 9,363 |
| 60-115 | No fault | 22,492 | 3,649 | 26 ms | **98 ms** | 686 | 244 |
| 115-290 | Four nodes are lost in turn | 22,529 | 3,662 | 27 ms | **118 ms** outside the losses | 691 | 12,938 |
| 290-335 | Nine nodes join | 22,514 | 3,669 | 26 ms | 117 ms | 732 | 315 |
| 335-400 | Four restart in turn | 22,522 | 3,673 | 25 ms | 97 ms | 717 | 14 |
| 400-430 | Half as much again, on 52 nodes | 33,747 | 5,491 | 29 ms | 311 ms | 708 | 15 |

| Fault | Shards | Longest stall of its objects |
| --- | --- | --- |
| A node loses power, silently | 1,609 | 7.0 s |
| A node is paused for 20 s | 1,792 | 6.9 s |
| A node is cut off for 20 s | 1,536 | 5.6 s |
| A scribe is killed | 1,792 | 4.9 s |

The aims are a write p99 of 100 ms, a stall of 5 s and no call failed by a move. Each is **missed** in some of these rows. A stall includes any attempt that a client sent to the lost node and waited 2 s for.
No request gave up, no healthy node was expired, and 8.4 million calls on 105,631 objects were checked with no violation. Measured from outside, the median machine used 68% of its cores and the
busiest 83%. The clients used 22% at most, and began under 0.1% of requests late.

## The audit

**The audit found no wrong answer, and failed on availability.** It ran on a build shortly before 0.3.0. Later changes to balancing, to calls during a move, to piped bodies and
to runtimes' memory have not been audited.

There were 18 nodes of 4 cores with scribes, three coordinators, and two MinIO stores that write synchronously, each on a virtual machine. Three clients of 8 cores sent an on-sale of
7,200 requests a second to 1,800 functions, and the recorder made 300 calls a second for 24 tenants, with deploys throughout. That is about 70% of peak. A third of the recorder's appends ran apart.
Fourteen faults came in ten minutes, with real partitions and power loss. The machines' network ran through tunnels on their own cores, and their processors may differ twofold in speed. These figures are one run's.

| Measure | Result | Limit |
| --- | --- | --- |
| Lost, stale, forked or repeated writes, in 4,653,763 on-sale calls, 345,313 recorded calls and 11,618 reads of a restored backup | None | None |
| Alarms, messages and cron runs that never came; old code after a deploy | None | None |
| Ten faults: up to three nodes are killed, paused or cut off, return with empty or old disks, or lose power with every coordinator | Longest stall 8.6 s. The on-sale gave up none of 2.9 million requests | 15 s; none |
| Four nodes lose power for 15 s | The recorder's longest stall was 12.1 s. The on-sale gave up **12,030** requests, 6% of those in the next 30 s | 15 s; none |
| Calls on healthy nodes' objects during faults | **1** of 14,788 was refused as overloaded, after those four died; 1.8 s at most | None; 3 s |
| Stateless requests through healthy nodes during faults | **5** of 3,747 failed, at the same time; 1.7 s at most | None; 3 s |
| The log store loses power for 4 s; both stores and a node for 6 s | Stalls of 6.7 and 12.6 s; 3,214 and 2,560 requests given up | None applies |
| Every server loses power for 12 s, and the load goes on | **Stalls of up to 35 s. Requests were given up for 70 s after the power returned**, 194,081 in all | Calm 15 s after all are back |
| A rolling upgrade from 0.2.1, in which a node of each release loses power. It had 12 other nodes of 2 cores, at 600 requests a second, and a store that was short of CPU | No wrong answer in 629,712 calls. The recorder's longest stall was 14.3 s. The on-sale gave up **21** requests | 15 s; none |

The checker caught all 72 breaches that were forged in this record. The on-sale gives a request up after 15 s. If many nodes fail at once near peak load, expect refusals until their functions have started elsewhere.

On one machine that was overbooked two to three times, the 42 faults gave no wrong answer in 356,239 calls, but 12 stalls of 15 to 18 s and 84 slow calls on healthy nodes' objects.
[The journal](audit.md) has each fault's figures.
