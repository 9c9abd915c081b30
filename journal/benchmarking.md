# Benchmarking against the peer

Current figures are in docs/internals/benchmarks.md, and [older ones](#figures-of-releases-before-030) are below. This is how the method came about.

**The peak is found by whole runs on new clusters.** A staircase on one cluster takes 20 s, but carts expire and are evicted
10 s after they are made, so each step is charged for the lighter one before it. It also stops early on a passing hiccup. For
two builds that in fact perform alike it suggested 1,506 and 4,132 requests/s, where whole runs found 2,290 and 2,717. So it only
picks the first rate to try.

**The search stops within 5%.** At 15% it could not tell two builds apart. Only the stopping rule changed: the limit, the warm-up
and the window are the same. Its first stride is one step from the last round's peak, and doubles, so a round takes few runs.

**A warm-up has to wait for the objects, not for the clock.** With a fixed short warm-up the peer scored 212 warm reads/s, at
4.9 store requests each: it was still creating its 1,000 objects. With the wait (and on a quiet machine) it scored 8,947, and won.

**A busy machine gives no figure at all.** At a load average of 100, Leasehold saved 103 writes/s and seemed to spend 3.6 ms of
CPU on a request; on an idle one, a later build saved 365 at 2.0 ms. The fault tests are as sensitive. Starved of CPU, 30 of 34
failed, though none gave a wrong answer. Once they had the processors, three failed, and each pointed at the system: a node
that could send but not hear kept its lease for 6.3 s, and admission failed in two ways (admission.md).

**What the figures say.** I expected the call path's work after the baseline to show in the on-sale. It shows in flat-out writes
(1.15x) and perhaps reads (1.19x, with ranges that overlap), and not in the on-sale, where a request costs 2 ms of CPU against
0.7 ms for a warm read. The gain over the peer comes from batching: 0.09 store requests a write against 2.04. I took the cost to be
making, waking and evicting carts. The profile says otherwise (on-sale-profile.md).

The restore with 100 functions took 12.4 s, and with one function 4.4 s, at under half a store request an object in both. So the
store is not the limit. The eight heirs must start up to 800 object processes on 20 shared cores, which is the likely cause.

## The other features

`bench features` first showed two wide gaps to the peer, both of them first reads.

| Gap | Change | Result |
| --- | --- | --- |
| A node's first small asset, 7.5x | Read its neighbours with it ([static-assets.md](static-assets.md)) | 2.45 ms to 0.33 and 0.37 |
| A 20 MiB object after a minute idle, 13x | Keep an idle object's files 12 s more for each MiB | 81 ms to 28 on a calm cluster, and **no gain in the benchmark** |

In the benchmark, all five large objects left their nodes about 20 s into the run, while it was fetching assets flat out or deploying
another function. Such a deploy alone left seven objects of seven in place, and the nodes logged nothing. In another run, the files
went just as the balancer moved 84 shards and then 69 more. The gap that is largest in milliseconds, a 95 MiB body through an object at 1.8x, was not profiled.

## A gain that did not hold, and a run that is not explained

Side by side at 2,500 requests/s, `bacc9c2` had a write p99 of 56, 53 and 61 ms against 0.2.0's 75, 62 and 82, and we wrote that down as a gain of 14–26%.
That build also spilled requests from full nodes, which was later removed. In turn on an idle machine, `d241197` and 0.2.0 are level ([below](#021-and-020)).

One of those four runs lost over 1% of its writes to timeouts or errors. We had thrown away the output that says which. In 27 more runs on an idle machine, one had
timeouts, all in the first 2 s, while the cold cluster worked off a backlog. Three of 14 runs on a busy machine had them too. The rate is close to the peak, so a slow
moment of the host is a likely cause, but we did not show it.

## Two clusters at once spoil each other's latency

To fit more rates into an hour, we ran two clusters on disjoint cores of one machine. 0.2.1's write p50 at 500 requests/s was then 1.2 s, against 18 ms alone at 550.
We blamed MinIO's two cores and gave it four, and 0.2.1's p50 was still 0.65-0.79 s, in both shapes. The newer build suffered with two cores for MinIO, and not visibly with four.
0.2.1 made about half as many puts as it does alone, so its puts were probably slow. **The cause was not found.** CPU a request and memory stayed within about 5% of a run alone at 1,500 requests/s.
Take latency only from a cluster that has the machine to itself. [The runs](many-tenants.md#030-against-021).

## Figures of releases before 0.3.0

These were not repeated for 0.3.0, apart from those in docs/internals/benchmarks.md.

### Method of the other measures

The systems take turns. Each run starts a new cluster and a new MinIO, and [checks every answer](../docs/internals/load-testing.md); a wrong one
ends the benchmark with no figures. Three nodes have two cores each, and Leasehold's three coordinators share those six. MinIO
has four cores and a disk, and the clients have eight. Both systems run the same modules.

The figures are from an otherwise idle virtual machine with 32 AMD EPYC cores, and are medians of three runs, with their range,
unless marked. They are for commit `b59a1a1`, or `7e4f7d5` where marked †. The baseline is the tag `baseline`, the first version
that served an on-sale. It has no sandbox. The 0.1 column is commit `09f0e34` in separate runs. This machine's speed varies by a quarter
from minute to minute, so builds are better compared [side by side](#side-by-side).

### One hot tenant

One request in six is a write, and each write changes a cart and a seat map. Each rate runs on a new cluster for 60 s after a 30 s
warm-up. The search for the highest rate stops within 5%. **The figures below are from 10 s after 12 s,** which ends before the
runtimes' first full collection.

| `on-sale --peaks 2550,2300,260` | Round 1 | Round 2 | Round 3 | Median |
| --- | --- | --- | --- | --- |
| Leasehold: saved writes/s with write p99 ≤ 100 ms | 471 | 372 | 376 | **376** |
| Baseline | 379 | 435 | At least 428 | 428–435 |
| Peer | 42 | 44 | Not run | 43 |

That is **8.7x** the peer, so the target of 5x is met and the goal of 10x is not. **There is no gain over the baseline:** the ratio
is 0.86–0.88x, with ranges that overlap. The third round is incomplete. One build's p99 at one rate varies up to twofold between
runs (46 and 100 ms at 2,550 requests/s), so differences of a tenth mean little.

The limit is CPU, shared about evenly by the stateless workerd, the objects' workerd and the node. Storage is 1% of it. V8's
scavenges stop each process about once a second for 7–14 ms, and its full collections every 6–9 s for 25–60 ms.

| Measure | Leasehold | Peer | Target |
| --- | --- | --- | --- |
| `slow-store`†: write p99 at 600 requests/s, 20 ms added to the store, ms | 91 (88–93) | 348 (332–365) | Half: met |
| `tail --rate 1800 --seconds 45`, one run: write p50, p99 and p99.9, ms | 13, 39 and 78 | | |
| The same: read p99.9, ms | 48 | | |
| `failover --rate 2400`: longest stall when a node is killed, s | 6.6 (4.4–6.6) | 18.1 (†, one run, at 273 requests/s) | 5 s: **missed** in two runs of three |
| The same: write p50 in the 6 s after the kill, ms | 614 (295–942) | | |
| The same: write p99.9, s | 6.5 (4.1–6.6) | | |

`tail` spans folds and evictions. At the peak, two nodes can't carry three nodes' load, so after the kill they shed requests.

### One call at a time, and flat out

| Measure | Leasehold | Peer | To the peer | 0.1, and to its peer | Target |
| --- | --- | --- | --- | --- | --- |
| `writes`: writes/s over 1,000 objects, Zipf 0.99 | 6,432 (6,130–7,453) | 1,311 (1,032–1,470) | 4.9x | 6,850; 5.3x | 5x: **missed** |
| Store requests for each of those | 0.10 (0.09–0.10) | 2.05 (1.98–2.05) | | 0.09 | 0.1: at the limit |
| `hot`: writes/s to one object | 5,328 (4,937–5,990) | 4,751 (4,366–5,657) | 1.12x | 5,200; 1.24x | 2x: **missed** |
| `reads`: warm reads/s | 9,341 (7,666–9,735) | 9,286 (8,240–10,895) | 1.01x | 8,269; 0.92x | 2x: **missed** |
| `hello`: stateless requests/s | 24,409 (23,462–25,062) | 68,849 (62,008–70,365) | 0.35x | 26,010; 0.45x | 0.8x: **missed** |
| `idle`: one put to the store, p50 ms | 3.3 (3.2–6.4) | 4.6 (4.1–5.7) | | 3.3 | |
| `idle`: one read, p50 ms | 2.5 (2.1–2.5) | 2.1 (1.9–2.1) | | | |
| `idle`: one write, p50 ms | 6.5 (6.4–6.9) | 8.1 (7.3–8.8) | | 6.7 | One put + 1 ms: **missed** |
| `idle`: first write to a new object, p50 ms | 8.7 (8.3–9.2) | 11.9 (11.1–15.0) | | 8.5 | One put + 3 ms: **missed** |

Flat-out measures use 256 clients.

| Miss | Where the time goes |
| --- | --- |
| `writes` | CPU: 850 µs a write, which fills nine tenths of the cores |
| `hot` | 673 µs a write against the peer's 532, with 40% of the cores idle. One thread runs the object, in both systems |
| `reads` | CPU: 582 µs against 600. The two workerd processes alone cost more than 2x allows |
| `hello` | 186 µs against 82. In a profile of 0.1, workerd took 105 µs and the node 77, nearly half of that in the kernel. A tenth to a quarter of the cores is idle, while clients queue at the slowest node |
| `idle` | A read, with no put, already takes 2.5 ms through processes that were asleep. A write adds the put and 0.7 ms |

### Side by side

Two builds run at once, on halves of the machine that swap each round, so that both meet the same noise. Figures are each round's, in order.

    export TMPDIR=/dev/shm
    taskset -c 0-15 cargo xtask bench hello --no-peer --rounds 1 --binary OLD &
    taskset -c 16-31 cargo xtask bench hello --no-peer --rounds 1 --binary NEW

| Measure | Newer build | Older build |
| --- | --- | --- |
| **About `583f74a` beside 0.1.0** | | |
| `hello`: requests/s | 31,659; 31,744; 27,708 | 35,192; 32,815; 29,767 |
| **About `583f74a` beside the baseline** | | |
| `on-sale --rate 2500`: write p99, ms | 43; 63 | 45; 59 |
| The same: CPU µs a request | 1,766; 1,868 | 1,806; 1,931 |

So `hello` is 3–10% behind 0.1.0, and at this rate the on-sale is level with the baseline.

### 0.2.1 and 0.2.0

Four runs of each, in turn, on an idle machine of the same kind. Neither build is faster.

    TMPDIR=/dev/shm cargo xtask bench on-sale hello --rate 2400 --no-peer --rounds 1 --binary BINARY

| Measure | `d241197` | 0.2.0 (`9f4a5de`) |
| --- | --- | --- |
| On-sale write p99, ms | 37; 40; **over 1% gave up**; 34 | 37; 32; 40; 41 |
| The same: CPU µs a request | 1,737; 1,799; 1,857; 1,734 | 1,756; 1,664; 1,795; 1,731 |
| `hello`: requests/s | 34,850; 32,340; 36,927; 30,593 | 28,219; 36,696; 29,919; 37,440 |

In the bad run, writes went unanswered for their 3 s, and no answer was wrong. Its errors were not kept, and **its cause is unknown**. 27 more runs of `d241197` did not
repeat it: their write p99 was 31–87 ms.

`acd2839` is level with `87d680f`, which follows `d241197`. Its four runs had a write p99 of 44, 33, 33 and 56 ms at 1,626–1,816 µs a request, and those between
them 35, 48, 40 and 38 ms at 1,654–1,764 µs.

### Memory

One run of `memory`, as proportional set size, runtimes included, at about commit `c3bb574`. The peer's run is an earlier one†.

| | Leasehold | Peer | Target |
| --- | --- | --- | --- |
| An idle node with one function | 46.8 MB | 40.6 MB | 64 MB: met |
| A resident object, of 1,500 | 323 KB | 313 KB | 260 KB: **missed** |
| A cold object, of 30,000, on nodes that have just taken them over | 2.1 KB | | 1 KB: **missed** |

### Restoring 6,000 objects

A node is killed while every one of its objects has a client asking for it, with 20 ms added to the store. Nine objects in ten
hold 1 KB, and the rest 50 KB or 1 MB. The heirs have never run the functions. Every object came back with its exact state.

The heirs have 16 of the idle machine's cores, dealt out evenly. The dying node and the coordinator share four, and MinIO has four.
The 6,000 clients have four, and the store's proxy shares four with the clients of other objects, which send 400 requests a second.
Each cell lists three runs, taken in turn with the other build's.

| Measure | Build | Last answer, s | Heirs' CPU, s | Other objects' p99 meanwhile, ms |
| --- | --- | --- | --- | --- |
| `restore`: 512 shards, 100 functions, 8 heirs | `48e7965` | 4.32, 4.91, 4.67 | 36, 41, 38 | 48, 135, 52 |
| | `9f4a5de` (0.2.0) | 6.89, 4.40, 4.51 | 63, 39, 38 | 113, 47, 62 |
| `restore-on-two`: 256 shards, 1 function, 2 heirs | `48e7965` | 4.50, 4.14, 4.43 | 22, 24, 23 | 178, 73, 162 |
| | `9f4a5de` | 4.19, 4.17, 4.18 | 23, 23, 21 | 72, 117, 57 |

These runs show no gain for either build, so the pacing of restores that `48e7965` has is not in this release.
The first answer comes at 3.2–3.6 s, most of which is the lease.

| Target | Result |
| --- | --- |
| All answer within 5 s, or 8 s with two heirs | Met, except in the first run on a freshly started machine. That took 5.4–6.9 s, all four times, with half as much CPU again |
| At most one store request an object | Met: 0.13–0.25 |
| Other objects' p99, 28–33 ms beforehand, at most doubles | **Missed** in 8 of these 12 runs |

The p99 is the slowest 18 or so requests, so one short stall decides it. Writes stall for 100–300 ms when the heirs begin to read,
apparently because the log's puts queue behind those reads in the one MinIO.

[Services](services-speed.md) and [density](supervising-functions.md#density-and-neighbours-in-020) have their figures on their own pages.

### Other features

`cargo xtask bench features`. **These are single runs, not medians of three,** on 12 reserved cores of a machine whose other 20 were
busy, with two cores for the clients. Leasehold ran twice, at commit `76f7a65`. Release 0.1.0 and the peer have one run each; the peer's
run beside Leasehold's first ended when it closed an idle connection. A time is the median of its run's requests. D1 is in
[services-speed.md](services-speed.md).

| Measure | Leasehold | 0.1.0 | Peer |
| --- | --- | --- | --- |
| Write a row of 1 KiB, ms | 9.99 and 13.4 | 14.3 | 11.8 |
| Read a row of 1 KiB, ms | 4.20 and 4.04 | 4.91 | 2.29 |
| Write a row of 1 MiB, ms | 35.9 and 39.4 | 38.4 | 40.1 |
| Read a row of 1 MiB, ms | 13.2 and 11.2 | 10.7 | 7.87 |
| Echo 1 MiB through a function, ms | 4.78 and 4.24 | 4.72 | 4.97 |
| Echo 1 MiB through an object, ms | 19.4 and 15.6 | 16.4 | 10.2 |
| Echo 95 MiB through a function, ms | 472 and 457 | 403 | 477 |
| Echo 95 MiB through an object, ms | 1,288 and 1,355 | 1,163 | 743 |
| Assets of 2 KiB, /s | 34,535 and 35,819 | 46,162 | 36,307 |
| A node's first asset of 2 KiB, ms | 0.33 and 0.37 | 2.45 | 0.31 |
| Assets of 2 MiB, /s | 1,374 and 1,203 | 1,452 | 1,552 |
| A node's first asset of 2 MiB, ms | 9.95 and 9.69 | 9.13 | 2.67 |
| Deploy 1 KiB of code and serve it everywhere, ms | 141 and 151 | 151 |  |
| Deploy 5 MiB of code and serve it everywhere, ms | 539 and 474 | 452 |  |
| A saved message reaches 10 sockets, ms | 8.24 and 9.99 | 10.0 | 10.0 |
| Sockets joining a room of 3,000, /s | 2,063 and 2,141 | 2,186 | 3,298 |
| A saved message reaches 3,000 sockets, ms | 212 and 193 | 198 | 172 |
| A lone alarm is late by, ms | 2.00 and 2.00 | 1.00 | 1.00 |
| The last of 2,000 alarms is late by, ms | 817 and 815 | 900 | 677 |
| Read an object of 1 KiB after a minute idle, ms | 8.00 and 9.17 | 7.40 | 3.75 |
| Read an object of 20 MiB after a minute idle, ms | 59.8 and 63.0 | 67.7 | 6.27 |

The widest gaps are first reads, where the peer has the bytes on its disk and Leasehold fetches them from the bucket. The large
objects of this run had left their nodes early. In a second run, that coincided with the balancer moving shards. On a cluster with no other load, a 20 MiB object
[stays](../docs/internals/objects.md), and its read took 28 ms (18–46) against 81 (64–121) with 0.1.0: seven objects each, on busy cores.
