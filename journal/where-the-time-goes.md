# Where the time goes

The main job's tables, oldest first. `leasehold-check table` prints one from a [whole run](../docs/internals/load-testing.md#a-whole-run-on-many-machines), and [timers.md](timers.md) says how it is measured.

## 1. One region of 0.5.0, on 100 machines

**The questions, written before the run.** Which phase takes the typical write's time, and which the slowest 1%'s? When have half, 90% and all of the machines finished each step of an opening and of a failover?
What fills first past 50,000 requests a second? That last one is unanswered, since the region did not hold 50,000.

Release 0.5.0 (6313473) with throwaway timers (about 1% more CPU), on 100 virtual machines of 4 cores: a third of the full fleet. They ran 600 tenants and 10,000 ticket shops, drawn by Zipf 0.99.
Two MinIOs held the logs in memory, and there were six clients. A round trip is 2 ms, through tunnels on the machines' own cores. **Their hosts took 14% of the cores on average, and half of some.**
So these machines were worse than those of earlier runs, and we can't say how much of the difference from those is the build. **Each figure is one run.** 12 million calls were checked, with no wrong answer.

| Requests/s | Write p50, ms | Write p99, ms | Gave up | The median machine's idle cores |
| --- | --- | --- | --- | --- |
| 15,000 | 59 | 3,080 | 805 | 2.3 |
| 25,000 | 60 | 1,278; 570 in seconds 20 to 40 | 6 | 1.7 |
| 35,000 | 84 | 2,097 | 2,793 | 1.4 |
| **50,000, the target** | 557 | Over 15,000 | **570,807, or 13%** | 0.7 |

**So at this size the main job's number is zero: no rate kept write p99 within 100 ms.** No run on 100 or more machines ever has.

### A write, at 25,000 a second

The limit is a round trip to the entry and one to the owner, one put as it was measured here, and stock workerd's time for a write on one machine. Cells are means in ms, over those 20 s.

| Phase | The typical write | The slowest 1% | The limit |
| --- | --- | --- | --- |
| Client to entry, the door, and retries | 5.5 | 92 | 2 |
| Offer | 4.4 | 115 | |
| Forwarding | 4.4 | 100 | 2 |
| Handler: queued and running | 4.8 | 185 | 1 |
| Relaying calls, and their network | 2.9 | 90 | |
| Held by a move | 0 | 22 | |
| Opening, granting and pacing | 0.6 | 62 | |
| Objects: queued and running | 7.6 | 132 | 1 |
| To the scribe and back | 5.3 | 23 | |
| The scribe's tick | 5.6 | 5 | |
| The put | 7.0 | 10 | 5 |
| **The look and the read-back after it** | **11.9** | 15 | |
| Other waits at the gate | 1.2 | 9 | |
| **In all** | **61** | **860** | **11** |

Saving takes half of the typical write, and the put is under a quarter of that. The typical read takes 24 ms, of which 8 are the offer and forwarding, and 4 the gate. A write touches three machines, and more if its group is split.

| A node's 4 cores | Mean | Median | 90% | Most |
| --- | --- | --- | --- | --- |
| Computing, sending included | 1.76 | 1.71 | 2.03 | 2.52 |
| Taken by its host | 0.60 | 0.42 | 1.47 | 2.36 |
| Waiting for its disk | 0 | 0 | 0 | 0.01 |
| Idle | 1.64 | 1.71 | 2.17 | 2.33 |
| Threads waiting for a core | 3.3 | 1.8 | 8.6 | 22 |

By process, the node had 0.54 of a core, handlers 0.37, objects 0.36, tunnels 0.21 and others 0.44. We did not identify the others, which have 0.31 with no load.
That is 5.1 ms of the product's for a request, against 2.2 on one machine, and 94 context switches. Processes' times seem to include some that was stolen.

### Why the last were last

**A few slow machines, which nothing avoids.** 80% of the slowest writes spent most of their time on a machine that was losing over a quarter of its cores. Three machines had half of them.
Such a machine is under half busy by its own count, while 20 to 40 threads wait for a core.

- **The leader feeds them.** The worst machine lost half of its cores throughout. It shed two of its six groups, and was then *given* 490 shards in ten moves, the hottest function's among them.
  In the next load, of only 20,000 a second, write p99 was 3.5 s, and that machine had 42% of the slow writes. Another 49% timed out, and left no trace.
- **Half of the slow writes didn't need that machine.** It owned their objects in 48%, only ran their handler in 32%, was only their entry in 18%, and their scribe in 1%. In three other windows the owner's share was 47 to 82%.
- **Slowness moves.** We drained the 29 worst. On the other 70, at 200 and 350 requests a second each, write p99 was 329 and 480 ms, and 80% of the slow ones were again on such machines. A machine's loss correlates at 0.7 with its loss 50 s later.

What avoiding them could give, from the traces of those 70. It leaves out the load that the others would then carry.

| Write p50; p99, ms | At 200 a node | At 350 |
| --- | --- | --- |
| All | 47; 329 | 62; 480 |
| Those that met no machine losing over 25% | 40; 218 | 57; 177 |
| Over 10%, and no move | 36; 218 | 50; 143 |
| Those, less their offer, tick, look and read-back | 22; 196 | 33; 107 |
| No machine over 10%, no move, and not the ten hottest functions | 34; 124 | 48; 129 |

So 100 ms needs all of these: avoiding slow machines, a shorter path, and spreading a hot function before its process queues.

### The collapse at 50,000

It began within 10 s of the step, and lasted as long as the load. Nobody was expired. Processes rose from 288 to 438 a node, and 71,867 starts in the whole climb failed with "too many functions are starting".
A start took 90 ms at p50 and 1,069 at p99. The clients also ran out of connections, which made it worse. The stores and the leader had room. We guess that a slow node's overflow starts the same functions elsewhere, which slows those nodes in turn.

276 objects were reset with "unfinished work" in its moves, though the shop has no `waitUntil`. We did not find out what that work was.

### An opening

One cold function got 10,000 requests a second within 1 s, over 24 seat maps, beside 20,000. Its write p99 was 5.0 s in the first 11 s, and 3.0 s in the next 32. Over 70 s, 1,502 of its requests gave up.

| Step, in seconds from the opening | Machines | Half done | 90% | Last |
| --- | --- | --- | --- | --- |
| A process for its handlers | 99 | 1.23 | 2.26 | 3.38 |
| The leader orders the split | 1 | | | 0.85 |
| The owner has waited for its heirs | 1 | | | 1.79 |
| Its 425 objects are at rest; have left | 1 | | | 2.67; 3.18 |
| Released | 1 | | | 3.24 |
| Adopted | 47 | 3.41 | 3.52 | 3.63 |
| First call answered | 46 | 3.57 | 3.88 | 7.73 |
| The same, in a second split at 5.4 s | 54 | 7.54 | 8.37 | 9.96 |

The limit is about 0.35 s: 0.1 to notice, 0.09 to start a process, and the 0.15 that the storage's part took from release to adoption. **The rest is waiting for the one swamped owner.**
Seventeen other moves took 1.3 s at the median. One, off a slow machine, held its calls for 10.7 s. With no load, 26 of the 29 drains took 3 to 5 s, and three took 35.

### A failover

The owner of the crowd's busiest objects was killed, 43 s into that sale.

| Step, in seconds from the kill | Machines | Half done | 90% | Last |
| --- | --- | --- | --- | --- |
| Expired; sealed | 1 | | | 2.80; 3.16 |
| Adopted | 7 | 3.26 | 3.87 | 3.87 |
| First call answered | 7 | 3.41 | 4.67 | 4.67 |

The lease sets the limit, at 2.8 s. The last heir was one of the slowest machines. Clients saw stalls of up to 11.1 s on that node's objects.

### On one machine

The builds took turns on an idle machine of 32 cores, with `cargo xtask bench climb --no-peer --seconds 12 --rate 3300 --peaks 4600`. Both are plain release builds.

| Three nodes of 4 cores | 6313473 | 0.4.0 (2a23c7f) |
| --- | --- | --- |
| Peak saved writes/s | 747; 787; 888 | 834; 943; 846 |
| At 3,300 requests/s: write p99, ms | 55; 37; 47 | 33; 26; 23 |
| CPU µs a request | 2,406; 2,177; 2,232 | 2,321; 2,228; 2,036 |
| Longest stall when a node dies, s | 7.0; 5.9; 5.1 | 5.2; 8.0; 6.1 |

## 2. The first tables from the product's own timers, on one machine

This is not the full size, which is still to be run. It is a release build of 0.6.0-dev with this round's routing, door and shorter saves, on an idle machine of 32 cores. MinIO held its data in memory, and the
network was loopback. So there is no slow machine here, and hardly a round trip. **Each figure is one run,** and the checker found no wrong answer. The rows are `leasehold-check table`'s, joined.

    testing/check/rehearse A 0-3 4-7 8-11 12-15 16-19 -- --tenants 18 --functions 300 --seconds 105 \
        --load "--rate 3300 --ramp 30 --audit-seconds 10" --fault 90:kill:THE_THIRD_NODE

B had 36 nodes in three regions, so that they used scribes. Three nodes shared each pair of cores. It had 216 tenants, 432 shops and 4,000 requests a second, and lost a node at second 45.

| | Seconds | Saved writes/s | Write p50, ms | Write p99, ms | Gave up |
| --- | --- | --- | --- | --- | --- |
| A: three nodes of 4 cores | 30 to 90 | 537 | 13.4 | 36 | 0 |
| After it lost one | 90 to 105 | 531 | 49 | 7,275 | 0 |
| B: 36 nodes | 20 to 45 | 654 | 16.9 | 55 | 0 |
| After it lost one | 45 to 60 | 645 | 18.2 | 512 | 0 |

### A write

Cells are means in ms, from 654 traces of A and 2,061 of B's seconds 25 to 45. The limit's put is the one that one in ten beat, so it still has that put's checks and its wait for earlier slots.

| Phase | A: typical | Slowest 1% | Limit | B: typical | Slowest 1% | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| Client to entry, and retries | 0.8 | 1.2 | 0.1 | 0.7 | 2.3 | 0.1 |
| Routing and answering | 0.0 | 0.1 | | 0.1 | 0.1 | |
| Finding a node for the handler | 0.3 | 0.7 | | 0.3 | 0.4 | |
| To the handler's node and back | 0.3 | 0.6 | | 0.3 | 0.3 | |
| Handler: queued and running | 3.1 | 5.4 | 1.0 | 2.5 | 5.5 | 1.0 |
| Relaying calls | 0.1 | 0.1 | | | | |
| To the owner and back | 0.5 | 0.7 | 0.1 | 0.3 | 1.1 | 0.1 |
| Opening the object | 0.2 | 1.3 | | 0.1 | 2.3 | |
| Waiting for the object's turn | 0.0 | 1.0 | | 0.0 | 0.5 | |
| Objects: queued and running | 4.6 | 12.4 | 1.0 | 4.7 | 25.9 | 1.0 |
| Gate: until the batch is sent | 0.4 | 0.7 | | 0.1 | 0.1 | |
| Gate: to the scribe and back | | | | 0.8 | 1.5 | |
| Gate: the put, with its checks | 3.0 | 22.7 | 2.0 | 6.9 | 31.1 | 3.8 |
| Gate: other waits | 0.1 | 0.3 | | 0.1 | 0.1 | |
| On a node that didn't tell | 0.1 | 0.0 | | | | |
| **In all, at the client** | **13.4** | **47.3** | **4.2** | **16.8** | **71.2** | **6.0** |

A typical write takes about three times the limit. In A, 5.7 of the 9.2 ms over it are in workerd, queued or running, and work waited about 3 ms for a core.

| In cores | A's node, of 4: mean | Median | Most | B's pairs, of 2: mean | Median | 90% | Most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Computing | 2.54 | 2.49 | 2.68 | 1.19 | 1.15 | 1.43 | 1.45 |
| Sending and receiving, in interrupts | 0.06 | 0.06 | 0.06 | 0.05 | 0.04 | 0.07 | 0.07 |
| Taken by the host; waiting for the disk | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Idle | 1.38 | 1.43 | 1.48 | 0.74 | 0.78 | 0.89 | 0.95 |
| Work's wait for a core, in ms | 3.10 | 3.05 | 3.22 | 3.03 | 2.88 | 3.52 | 4.72 |

That is 2,370 µs of the nodes' cores for each of A's requests, with all that the kernel did on them.

### Why the last were last

They waited for the store. A slow put is nearly half of the slowest 1%'s time in both runs, though the stores' four cores had 2.4 and 1.5 idle. In B one scribe had 38% of that time. Most of the rest was in objects' processes,
on nodes that were about 75% busy.

### A failover

| Step, in seconds from the kill | A: machines | Half done | Last | B: machines | Half done | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Expired | 1 | | 3.02 | 1 | | | 3.17 |
| Sealed | 1 | | 3.27 | 1 | | | 3.74 |
| Adopted | 2 | 3.30 | 3.31 | 6 | 3.82 | 3.82 | 3.82 |
| First call answered | 2 | 3.47 | 3.50 | 6 | 3.88 | 3.93 | 3.93 |
| The longest stall that a client saw | | | **10.85** | | | | 3.98 |

In A the heirs served after 3.5 s, but two nodes can barely carry that load. They were 92% busy over the next 15 s, work waited 20 to 29 ms for a core, and the door shed 7,909 attempts.
So the slowest writes took 8.3 s, of which 6.3 were earlier attempts and back-off. In B, sealing took 0.57 s, against 0.25 without scribes.

## Three nodes, beside 6313473

`cargo xtask bench climb --no-peer --rounds 1 --seconds 12 --rate 3300 --peaks 4600`, with plain release builds in turn, on a virtual machine of 32 AMD EPYC cores. 39c601e0 has the operator's features, the timers,
the signal of delay, shared listings and the new routing. The rows are in the order of the runs, and no answer was wrong.

| Build | Peak saved writes/s | At 3,300 requests/s: CPU µs a request | Write p50, ms | Write p99 | Longest stall when a node dies, s | Seconds that the cores waited for their host |
| --- | --- | --- | --- | --- | --- | --- |
| 6313473 | None | 2,532 | 24 | 145 | 9.1 | 1 |
| 39c601e0 | 751 | 2,509 | 25 | 128 | Clients gave up | 345 |
| 6313473 | None | 2,176, while it cleared a backlog | 70 | 5,636 | 9.3 | 307 |
| 39c601e0 | None | 2,828 | 59 | 139 | 14.6 | 205 |
| 6313473 | None | 2,813 | 56 | 160 | 12.6 | 149 |
| 39c601e0 | 530 | 2,322 | 23 | 84 | 9.2 | 20 |

**This shows no gain and no loss.** The host was busy, and 6313473 missed 100 ms in every run, where it had 37 to 55 ms on another day. So the features' cost, of which 2% is allowed, is unmeasured too.

One lead: past its peak the new build collapsed twice, once to a p99 of 21 s at 4,600 requests a second, where the old one's worst was 0.8 s. It shed 150,000 attempts in one run. The door now goes by delay, so try that commit by itself first.
