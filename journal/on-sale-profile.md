# Where the on-sale's time goes

## The problem

Release 0.1 saved 365 writes/s, no more than the baseline, at 2 ms of CPU a request. A warm read costs 0.7 ms. I guessed that
making, waking and evicting carts was the difference, and that some chore (a fold, a merge, the put budget) set the p99.

## The profile

`perf record -g -C` over the six cores for 5 s, 45,000 samples, during
`cargo xtask bench on-sale --rate 2200 --seconds 16 --no-peer` on 2ab30f2. Compilers filled the machine's other cores, and shared
its last-level cache. Figures are shares of all six cores.

| Process | Share | Of which |
| --- | --- | --- |
| Objects' workerd | 32.1% | Kernel 4.4 (ext4 1.2), SQLite 5.4, making instances 2.3, alarms 1.3, dropping instances 0.8, allocator 3.0, capture library 0.3 |
| Nodes | 28.5% | Kernel 10.3 (TCP 4.4, unix sockets 2.0, epoll 1.4, futex 0.9), allocator 2.4, call switch 2.3, TLS 1.1, storage 0.5, store client 0.5 |
| Stateless workerd | 27.2% | Kernel 4.0, allocator 2.7, C++ exceptions 0.6 |
| Coordinators | 0.4% | |
| Idle | 11.5% | 9%, 4% and 21% of the three nodes |

The parts overlap: opening a database counts under SQLite and under making an instance. The benchmark binds no KV and no queue.

Both guesses were wrong. The life of carts is well under a tenth, and all of storage is 1%. Folding has 15 samples. No symbol in user
space has more than 1.3%. What the profile does show:

- **The same code costs more when it runs less often.** A stateless process spends about 740 µs on a request here, and 105 µs on a
  hello flat out. Three clusters at 500 requests/s each on the same cores spent 4,000 µs a request, against 2,200 for one at
  2,200. A request crosses between processes six times or more, and I put the difference down to caches that each crossing finds
  cold. The machine has no hardware counters, so that is inferred.
- **The nodes are unevenly full.** The busiest seat map takes a third of all calls, and one node reaches the limit first.
- **V8's collections are the tail.** They take only 1.3% of the time. But each of the six processes stopped about once a
  second, the longest for 19–25 ms of CPU and up to 40 ms by the clock. We took those for full collections, and
  [were wrong](many-tenants.md#corrections): they are scavenges. A write passes through up to three of those processes,
  two of them twice, and waits for three puts in turn or more. The longest burst of alarms or evictions was 5 ms of CPU.

## What was tried

Three runs of each at 2,500 requests/s, a little past the limit, on 252d2f1, on a machine with nothing else but a second cluster
on other cores. Columns are runs in order, and compare only within a half of the table. The p99s ranged from 90 ms to timeouts
with no pattern, and the host took CPU away in the second run, so only CPU decides anything.

| CPU µs a request | On-sale | Hello, flat out | Verdict |
| --- | --- | --- | --- |
| As it was | 2,167; 2,207; 2,128 | 259; 301; 267 | |
| workerd may read `cpu/possible`, as in every row below | 2,097; 2,345; 2,254 | 266; 263; 265 | Kept |
| Fat LTO, one codegen unit | 2,101; 2,463; 2,152 | 256; 266; 235 | Within the noise, and a build takes 10 minutes for 3 |
| One tokio worker | 2,022; 2,122; 2,142 | 222; 285; 238 | 4–10%, but it halves what a node can do for files and sockets |
| Yield before each write to a trunk | 2,184; 2,266; 2,201 | | Nothing |
| Both of those | 1,923; 2,213; 2,181 | | |
| *Second half:* no change | 2,129; 2,275; 2,157 | | |
| **`SCHED_BATCH` for the node and workerd** | 2,003; 2,133; 1,995 | 247; 274; 241 (first half) | 6–8% less in each run: kept |
| The same with 0.7 ms slices and no niceness | 2,164; 2,241; 2,155 | | Nothing |
| The same with a core each for stateless and object processes | 2,076; 2,108; 2,168 | | No better than batch alone |
| Batch for workerd, and 0.1 ms slices for the node | 1,971; 2,270; 2,235 | | Nothing |
| 400 puts a second, not 200 | 2,225; 2,274; 2,225 | | Costs more, for no visible gain |
| LTO, one worker, yielding and batch | 2,069; 2,091; 2,014 | | No better than batch alone |

These rivals were build flags, variables and one-line patches, and were never committed.

**The batch policy** stops the node from taking the core for every message that reaches it, so each process finds several when its
turn comes. On a quiet or shared node that would only add waiting. It applies while the node's runtimes use 40% of its cores and no
quiet tenant is active (`fairness.rs`).

**The sandbox had turned off tcmalloc's per-CPU caches.** Its slow path headed the profile of both workerds, and not that of a bare
workerd. It falls back silently if it can't read `/sys/devices/system/cpu/possible`. With clusters side by side on the same cores,
showing the file saved 4% and 5%. The table above can't resolve that.

**Huge pages for workerd's code** gave nothing in the same side-by-side runs (3,867 and 3,895 µs against 3,875 and 3,741), with
110 MB mapped that way in a trial start. Its segments had to be realigned for it. The trial
[may have been void](many-tenants.md#corrections).

## Spilling stateless work

No move of shards can split a hot object, but the requests that the load balancer gives its owner can run anywhere. A node over 75%
now asks its neighbours how busy they are, and forwards a share that it adjusts until they are even (`spill.rs`). Forwarding costs
about what a hello does, so it is skipped while the node spends under 400 µs a request. The price is that a forwarded request is lost
with either of two nodes.

| Two alternating pairs, one build, beside compilers | Without | With |
| --- | --- | --- |
| Writes/s to one object | 4,768; 5,307 | 5,211; 6,161 |
| CPU µs for each | 744; 677 | 818; 739 |
| On-sale at 2,200 requests/s: write p99 ms | 111; 168 | 103; 287 |

It was kept for the hot object in 0.2.0, on that evidence. Measured properly it gained nothing, and it is gone (see the last section).

## A stateless request

The same profile of `hello`, at 27,400 requests/s and 183 µs each: workerd 49%, the node 36% (of which the kernel 16), idle 15%.
So workerd alone costs about what the peer's whole request does, and 0.8x would leave the node a quarter of that. Its four system
calls already cost more. No JavaScript of ours is on this path: the dispatcher serves only queues and crons.

The design that avoids the cost is to hand the client's socket to workerd. It was not built. A connection can carry requests for
several functions, and the node could no longer refuse forged headers, shed load or move the connection at a deploy.

Each request's future held the forwarding, asset and bucket-read branches, and was copied in pieces of 4.5 KB. They are boxed now.
That was not measured on its own.

## Not tried

- V8 flags for incremental collection, which is where the tail is. workerd's schema warns that a flag can break anything, and
  the effect on its own tracing of objects would need the whole differential suite and a soak.
- Letting a seat map's answer reach a cart on the same node before it is saved. It saves one put in a third of writes, so not the p99.
- Profile-guided optimization of the node, whose own code is 17% of the time.

## What came of it

No gain that the benchmark can see (benchmarking.md). The three searches on b59a1a1 gave 471, 372 and 376 writes/s, and the
baseline's gave 379, 435 and at least 428. I had expected the small savings to add up to 10x the peer. Every run, as requests/s and
write p99 in ms:

| Round | Leasehold | Baseline | Peer |
| --- | --- | --- | --- |
| 1 | 2,550: 46; 2,678: 59; 2,952: 92; 3,588: 234; 3,255: 209; 3,100: 291 | 2,300: 82; 2,415: 104 | 260: 133; 248: 78 |
| 2 | 2,952: 186; 2,811: 168; 2,550: 100.4; 2,098: 55; 2,313: 54; 2,429: 111 | 2,300: 89; 2,415: 61; 2,663: 77; 3,236: 112; 2,935: 115; 2,796: 118 | 248: 90; 260: 97; 287: 101; 273: 87 |
| 3 | 2,313: 67; 2,429: 100.4 | 2,663: 83, not finished | |

A 10 s window holds 4,000 writes, so its p99 is the slowest 40, and one or two pauses decide it. A finer search doesn't help with
that; a longer window would. The baseline is the better build above 2,900 requests/s, where it stayed near 115 ms. Leasehold's runs
there mostly had requests shed at the door, perhaps only while cold. Admission and the sandbox are the first things to rule out.

The batch policy did engage in those runs. The hot object's 1.12x shows nothing of the gain that spilling had in the pairs above.

## Measuring side by side

The idle machine is a guest on a shared host. One build's `hello` ranged from 25,600 to 35,100 requests/s within two minutes, so
taking turns can't resolve a tenth. Running both builds *at once*, on halves of the machine that swap each round, can: the host's
noise falls on both. The clusters' folders were in memory, since they would otherwise share a disk. Each row's columns are rounds.
The switches were variables in a build of 583f74a's code, and were not kept.

| Question | Measure | With | Without | Verdict |
| --- | --- | --- | --- | --- |
| The batch policy | `hello`, requests/s | 30,251; 30,399 | 27,632; 28,089 | 8–9% more: kept |
| | On-sale at 2,900/s, CPU µs (in turn, on disk) | 1,790; 1,744 | 1,890; 1,904 | 5–8% less |
| Spilling a warm function's requests | `hot`, writes/s | 5,226; 5,096; 5,098 | 5,524; 5,024; 4,945 | Nothing |
| | On-sale at 2,500/s, write p99 ms | 56; 43; 48 | 45; 43; 52 | Nothing: removed by a0ed833 |
| Building `request.cf` | `hello`, requests/s (in turn) | 35,095; 26,849 | 32,586; 30,353 | Lost in the noise. Serialising it is 0.25% of a profile, so it stays as it is |
| One tokio worker | `hello`, requests/s (in turn) | 24,757; 22,195 | 35,095; 26,849 | Worse |

I had suspected the batch policy of leaving cores idle, and it is the one change that pays.

| Against older builds | Now | Then | Ratio |
| --- | --- | --- | --- |
| 0.1.0: `hello`, requests/s | 31,659; 31,744; 27,708 | 35,192; 32,815; 29,767 | 0.90–0.97 |
| 0.1.0: `hello`, CPU µs | 166; 168; 184 | 157; 171; 189 | The same |
| Baseline: on-sale at 2,500/s, write p99 ms | 43; 63 | 45; 59 | The same |
| Baseline: on-sale, CPU µs | 1,766; 1,868 | 1,806; 1,931 | 0.97–0.98 |

So most of the fall of `hello` from 0.45x to 0.35x of the peer was the machine: the peer's own figure went from 58,000 to 69,000. The
3–10% that is left is idle time and not work, and I did not find its cause. Idle cores as such have one: 256 clients pick nodes at random, so
they pile up at whichever node is slowest just then, and the others run short. The on-sale's 0.86x does not show at a fixed rate. The search
for the peak was not repeated, so above 2,900 requests/s the baseline may still be better.

New profiles of the node under both loads are as flat as the first. The largest symbol is the allocator, at 1.3% of all time.
