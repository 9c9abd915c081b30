# The node's share of a request

## The problem

The aims, against 0.3.0, were twice the saved writes (1.6 times at least) and half the CPU (0.65 at most). The node's own process is a third of a request's CPU on three nodes,
and two fifths on [100 machines](one-region.md). **Both aims were missed:** [the benchmarks](earlier-figures.md#many-tenants) show 1.42 times and 0.70.
Of all that is tried below, only a profile-guided build was kept.

The first look, on an idle 32-core EPYC virtual machine: one run of `many-tenants --seconds 15` at each rate.

| Build | Requests/s | Write p99, ms | CPU µs: node + workerd |
| --- | --- | --- | --- |
| 0.3.0 | 3,600; 4,000; 4,400 | 52; 71; 45 | 889 + 1,771; 839 + 1,788; 765 + 1,538 |
| 0de9163 | 5,000; 5,700; 6,400 | 111; 143; over 1% gave up | 669 + 1,443; 605 + 1,373; 587 + 1,421 |

## The profile

Twelve nodes on four cores of a busy machine, with 144 shops, 330 requests a second and 19,000 samples. The rate is low, so upkeep weighs more than it would. Rows overlap.

| Part | % of the nodes |
| --- | --- |
| Kernel | 29 |
| tokio's parking and polling | 15 |
| HTTP/2 connections: offers, forwarded requests and control | 11 |
| The door, without its sockets | 7 |
| Puts, of which half is the look after each | 5 |
| The watchdog's round, with 54 processes a node | 3.5 |
| The allocator's fast path, which is the largest symbol in user space | 3.1 |
| Rendering metrics; finding a counter | 0.8; 0.5 |
| A scribe's loop | 0.6 |

## Scheduling

I guessed that cold caches could be kept warm by choosing who runs where, and expected 15%. f890cf4 has a rig that changes one setting every 3 s, in random order, under one load:
three nodes of 4 cores at 4,800 requests a second, with three more clusters on the machine. Cells are CPU µs a request in three runs. That load filled the cores,
and a bad setting's backlog spilled into the next, so the tails settle nothing.

| Setting | CPU | | Setting | CPU |
| --- | --- | --- | --- | --- |
| No tenant gives way, as in the rows below the next | 2,298; 2,161; 2,289 | | No tenant gives way, in other runs | 2,266; 2,285; 2,189 |
| Heavy tenants give way, as shipped | 2,343; 2,188; 2,258 | | Two cores for handlers, two for objects | 2,242; 2,279; 2,163 |
| `SCHED_BATCH` for all | 2,297; 2,141; 2,287 | | The node naps 0.3 ms, to gather work | 2,327; 2,171; 2,197 |
| For workerd alone | 2,273; 2,158; 2,368 | | workerd's slices are 0.5 ms | 2,299; 2,294; 2,311 |
| A second runner after 2 ms, not 0.4 | 2,312; 2,206; 2,305 | | They are 20 ms | 2,232; 2,274; 2,292 |
| That, with `SCHED_BATCH` | 2,250; 2,104; 2,173 | | The node's are 0.3 ms | 2,313; 2,387; 2,343 |
| workerd at nice 19, not 5 | 2,356; 2,178; 2,266 | | workerd at nice 0 | 2,255; 2,180; 2,267 |
| 100 puts a second, not 200 | 2,341; 2,084; 2,253 | | No output goes ahead of its put | 2,250; 2,276; 2,279 |

The best gains 2 to 5%, and makes quiet tenants wait. Four more settings fell behind the load: a second runner only after 10 ms, with and without nice 19, and the node kept to one core or to two.
At this rate a node needs 1.2 cores, so one thread can't carry it. It also sleeps only twice a request here, against 15 times at a low rate, so there are few wake-ups left to save.

Giving busy processes more weight was tried only on a busy machine. The median second's write p99 went from 754 to 819, 778 to 240 and 141 to 196 ms. It deserves an idle machine, but lowering niceness takes privilege.

## Allocators, pages and flags

Single nodes at 1,500 requests a second, beside the cluster above. Cells are the node's CPU over its objects' processes', which takes out the host's mood.

| | Three runs |
| --- | --- |
| As shipped: mimalloc and thin LTO | 0.78; 0.84; 0.83 |
| jemalloc | 0.84; 0.84; 0.88 |
| glibc's allocator | 0.87; 0.90; 0.91 |
| `opt-level = "s"`, which halves the binary | 0.96; 0.98; 1.00 |
| One codegen unit | The build was stopped after 330 s, where the usual one took 207. Fat LTO was therefore not tried |

I had expected smaller code to miss the cache less, and it cost a fifth more. That showed how much inlining matters here, and led to the profile.
With no address randomization, so that workerds might share branch predictions, the total was 2,198; 2,042; 2,138 µs against 2,205; 2,074; 2,091.

In one run on a busy machine, huge pages took that ratio from 0.93 to 0.89 for the node's code, 0.89 for its heap and 0.86 for both. That is 2% of a request, and was not built.

## A profile-guided build

`cargo xtask release` builds a binary that counts branches, runs shops, chats, services and a failover on it, and builds again (005acba). Both builds of 34af90e ran side by side, on cores that swapped,
with `many-tenants --nodes 1 --rate 1100 --short --seconds 10`. The profile was from 862acea, and the command's steps were run one by one.

| CPU µs a request | Guided | Plain |
| --- | --- | --- |
| In the node | 548; 543; 536 | 651; 633; 601 |
| In all | 1,944; 1,941; 1,853 | 2,111; 2,051; 1,931 |

The training runs the same shop as the benchmark, so other work may gain less. It has no scribes. `cargo build` stays plain, since a stored profile is 9 MB and goes stale.
Counting straight into a file (`%c`), so that killed nodes would count, gave files that LLVM called truncated. The nodes are drained instead.

## Left as it is

| Idea | Why not |
| --- | --- |
| No offer to a node that has just answered | A request that is sent to a silent node is lost. Among 100 nodes a pair exchanges a few requests a second, so the trust would have to last for hundreds of milliseconds. I put the offer at 6% of the node, and one round trip |
| A shorter tick for scribes | It adds 2.5 ms on average, of the 16.6 that a batch took on one of the 100 machines. Halving it doubles their puts |
| Handlers on their objects' node | A lone node costs 600 µs and one of three 730. Forwarding would spend part of that difference |
| Quick reads in a busy process on a slow store | Each safe way gives back the write's gain: see [one put](one-put.md) |

## The climbs

Requests a second, and write p99 in ms in three runs. Near the limit a step passes or fails by chance, and the peak is the highest that passed.

| 0.3.0 | | 34af90e, guided | |
| --- | --- | --- | --- |
| 4,100 | 121; 74; 125 | 5,200 | 52; 65; 43 |
| 4,346 | 94; 100.4; 93 | 5,512 | 80; 57; 85 |
| 4,607 | 197; 131; 234 | 5,843 | 99; 59; 67 |
| 4,883 | 199; not run; 295 | 6,193 | 127; 92; 66 |
| | | 6,565 | 369; 84; 102 |
| | | 6,959 | not run; 126; 541 |
| | | 7,376 | 4,096, in the second |

1.6 times needs about 11% less CPU in all, which is a third of the node. Twice needs a node that is nearly free, so it has to come from [workerd's share](workerds-share.md).

## An earlier set of runs

These had the [same method](earlier-figures.md#many-tenants) as today's figures, on another machine. Both builds peaked about 6% higher there.

| | 34af90e | Release 0.3.0 | Ratio of medians |
| --- | --- | --- | --- |
| **Peak saved writes/s** | 955; 1,084; 1,004 | 709; 656; 713 | 1.42 |
| Requests/s at that peak | 5,843; 6,565; 6,193 | 4,346; 4,100; 4,346 | |
| At 3,300 requests/s: CPU µs a request | 2,000; 2,028; 2,078 | 3,078; 2,812; 2,878 | 0.70 |
| Of that, in the node | 658; 671; 686 | 972; 968; 981 | 0.69 |
| Write p50, ms | 9.1; 9.3; 9.6 | 21; 17; 19 | 0.49 |
| Write p99, ms | 22; 23; 27 | 61; 40; 46 | 0.51 |
| MB a node | 4,129; 4,094; 4,091 | 4,403; 4,260; 4,285 | 0.96 |
| Longest stall when a node dies at that rate, s | 6.1; 6.1; 6.3 | 7.4; 7.9; 8.4 | 0.78 |
