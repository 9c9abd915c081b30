# Many quiet functions: what a request costs, and what it could

The headline used to be one hot function on three nodes, at 1.75 ms of CPU a request. Users have 100 functions a node, most of them
with a few requests a second. So the headline is now `cargo xtask bench many-tenants`, with stock workerd beside it as the floor.
A shop has one seat map, as in the runs on many machines. More would add restores of cold objects, which `--events` can measure.

## First figures

0.2.1 on one node of 4 cores, with 100 functions. These are single runs of 5 s after 10 s, on a machine that was busy with builds, so only the
ratios mean much.

| Function | Requests/s | CPU µs a request: node + workerd + coordinators | Floor | Ratio | MB, and the floor's |
| --- | --- | --- | --- | --- | --- |
| Ticket shop | 200 | 1,293 + 3,795 + 114 | 1,719 | 3.0 | 2,471; 1,262 |
| The same with 1 MB of library | 150 | 1,341 + 4,391 + 150 | 1,608 | 3.7 | 9,157; 4,362 |
| Chat on WebSockets | 150 | 612 + 2,088 + 106 | 657 | 4.3 | 2,226; 1,139 |
| D1 and KV | 150 | 1,337 + 4,568 + 139 | | | 2,327 |

A bundle of 1 MB adds about 33 MB to each process that loads it, and a function has two.

On three nodes of an idle machine the gap is wider: 3,943 µs against the floor's 909 at 1,500 requests a second, or 4.3 times
([all the runs](#the-first-runs-of-021-on-three-nodes)). We expected the peak between 600 and 2,000 requests a second and searched there, but write p99
was 112 ms even at 646, with the nodes' cores less than a third full. So CPU alone doesn't explain 0.2.1's tail. Its cause was not looked for.

## What each kind of request does

0.2.1 with one shop and 20 seat maps. Sixty requests of one kind were sent one at a time, 15 ms apart and to each node in turn, so
nothing was batched, as for a quiet function. System calls are from `strace -f -yy` on the nodes and their workerds. A *crossing* is a write
to a socket, those to the client and the store included. A *sleep* is a voluntary context switch, counted in a separate run with no tracing.
An idle cluster's counts are subtracted. Cells are the nodes' count + the workerds'. One run.

| Request | Crossings: 1 node | 3 nodes | System calls: 1 node | 3 nodes | Sleeps: 1 node | 3 nodes |
| --- | --- | --- | --- | --- | --- | --- |
| No object | 2 + 1 | 2 + 1 | 12 + 5 | 14 + 4 | 3 + 2 | 4 + 2 |
| Look at seats (RPC) | 8 + 5 | 11 + 5 | 56 + 25 | 78 + 25 | 16 + 10 | 24 + 9 |
| Look at a cart (`fetch`) | 8 + 5 | 10 + 5 | 58 + 32 | 75 + 31 | 18 + 6 | 23 + 7 |
| Hold, in a new cart | 16 + 12 | 25 + 13 | 147 + 79 | 196 + 84 | 45 + 13 | 59 + 16 |
| Checkout | 14 + 9 | 22 + 10 | 121 + 49 | 174 + 55 | 37 + 11 | 46 + 13 |
| **The on-sale's mix** | **15** | **19** | **102** | **130** | **30** | **38** |

The mix is four looks at seats, one at a cart, and one write, of which six in ten are holds.

Puts in turn were counted by delaying every put by 200 ms and timing five requests of each kind. A read waits for none. A hold and a checkout
each wait for **2 on a quiet node, and 3** (2.5–3.4 delays) while other shops' commits are in flight: the cart's call to the seat map waits for
the whole node's commits, then the seat map's answer for its own, and then the cart's. An earlier study counted 4 for a checkout on a busy
node. This shop has no queue bound, and we did not see the fourth.

## The roofline

These bounds are derived, not measured. They are for a function whose handlers and objects share one process, on one node.

| For each request | 0.2.1, 1 and 3 nodes | Bound | Why |
| --- | --- | --- | --- |
| Crossings for a read | 13 and 16 | 3, and 5 when forwarded | In to workerd, out of it, and out to the client; there and back between nodes |
| Crossings for a write | 23–28 and 32–38 | 5, and 7 | Also a notice of the commit, and one put |
| System calls for a read | 81 and 103 | 17, and about 30 | What a request with no object makes today |
| Puts in turn for a write | 2–3 | 1 | Both commits go in one segment |
| CPU | 3.0 times the floor | About 1.3 times on one node | The floor, and the node's work for 3–5 crossings in place of 15 |

The node's 1.3 ms buy 9 of its own crossings and 68 system calls. If its cost falls in step, it needs 0.3–0.4 ms, and about 0.3 ms more for a
forward. The floor's 1.7 ms then set the limit: 4 cores at 80% carry about 1,400 requests a second, or 230 saved writes. The workerds cost
2.1 ms more than the floor, which is more than the whole node, so a cheaper node alone can't get there.

## Corrections

From a later study of 0.2.1, to [the on-sale's profile](on-sale-profile.md). Only the count of puts was repeated here.

- The pause that comes about once a second is a scavenge, of 7–14 ms. A full collection takes 25–60 ms and comes every 6–9 s, but not
  until 20–26 s after a process starts. The benchmark timed seconds 12 to 22, and so never saw the steady state. It now times 30 to 90.
- A write waits for two puts in turn only on a quiet node.
- The node's allocator is built with `no_thp`, and its children inherit that, so no workerd had transparent huge pages. The trial that found no
  gain in them may have tested nothing.

## The first runs of 0.2.1 on three nodes

Release 0.2.1 on three nodes, on an idle virtual machine with 32 AMD EPYC cores. One run at each `--rate`, with no wrong answer and no request that gave up:

| Requests/s | Saved writes/s | Write p50; p99, ms | CPU µs a request: node + workerd | MB a node | Puts/s |
| --- | --- | --- | --- | --- | --- |
| 646 | 107 | 17; 112 | 2,185 + 3,239 | 5,316 | 261 |
| 697 | 114 | 18; 116 | 2,121 + 3,151 | 5,435 | 278 |
| 810 | 132 | 18; 141 | 1,939 + 2,915 | 5,595 | 317 |
| 1,095, while the host was taking CPU away | 177 | 39; 340 | 1,772 + 2,972 | 5,985 | 410 |
| 1,500 | 241 | 182; 397 | 1,512 + 2,419 | 6,372 | 484 |
| **The floor** at 1,500 | 241 | 2.2; 5.8 | 909 | 1,925 | |

No rate met the limit. Lower rates came later.

## 0.3.0 against 0.2.1

Three sittings, each on a fresh virtual machine with 32 AMD EPYC cores. Every run is here, and none had a wrong answer. Runs are 60 s after 30 s unless marked.
We guessed a peak of 2,000-3,500 requests/s, and the roofline above gave 4,200. Both were low: a request gets cheaper as the rate rises, from 2.0 ms at 1,500 to 1.5 ms at 6,600.

### Many tenants, alone on the machine

The builds took turns in sittings 1 and 3.

| Sitting | Build | Requests/s | Saved writes/s | Write p50; p99, ms | CPU µs: node + workerd | MB a node |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.1 | 550 | 90 | 18; 78 | 2,368 + 3,744 | 5,162 |
| 1 | 0.2.1 | 630 | 101 | 16; 87 | 2,132 + 3,288 | 5,293 |
| 1 | 0.2.1 | 720 | 120 | 18; **131** | 2,043 + 3,144 | 5,459 |
| 3 | 0.2.1 | 630 | 104 | 15; **101** | 2,024 + 3,481 | 5,329 |
| 3 | 0.2.1 | 630 | 103 | 18; 98 | 2,260 + 3,384 | 5,318 |
| 3 | 0.2.1 | 630 | 103 | 14; 85 | 2,012 + 3,019 | 5,247 |
| 1 | `19f9e24` | 2,800 | 456 | 7.7; 25 | 776 + 1,202 | 2,964 |
| 1 | `19f9e24` | 3,220 | 525 | 8.0; 29 | 757 + 1,157 | 3,147 |
| 1 | `19f9e24` | 3,700 | 603 | 8.1; 25 | 671 + 1,063 | 3,281 |
| 2 | `231d8cf` | 5,000 | 815 | 11; 39 | 601 + 1,098 | 3,804 |
| 2 | `231d8cf` | 5,800 | 946 | 12; 50 | 570 + 1,069 | 4,065 |
| 2 | `231d8cf` | 6,300 | 1,024 | 12; 59 | 529 + 1,031 | 4,226 |
| 2 | `231d8cf` | 6,612 | 1,071 | 12; 50 | 500 + 982 | 4,476 |
| 3 | `02c78c1` | 7,000 | 1,129, and 298 requests gave up | 24; **819** | 506 + 1,088 | 4,508 |
| 3 | `02c78c1` | 6,600 | 1,074 | 17; **112** | 527 + 1,099 | 4,247 |
| 3 | `02c78c1` | 6,600 | 1,071 | 13; 61 | 511 + 1,009 | 4,352 |

### With another cluster on the machine

[Latency in these runs is spoiled](benchmarking.md#two-clusters-at-once-spoil-each-others-latency), 0.2.1's most. Cells list the runs in order.
In sitting 1 each cluster had 16 cores, 2 of them MinIO's. In sitting 3 MinIO had 4, and many tenants ran beside the hot tenant.

| Sitting | Measure | Build | Requests/s | Write p50, ms | Write p99, ms | CPU µs | MB a node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Many tenants | 0.2.1 | 350 | 967, 958, 1,130 | 1,573, 1,671, 1,638 | 7,635, 5,961, 6,442 | 4,616, 4,547, 4,646 |
| 1 | | 0.2.1 | 500 | 1,180, 1,180, 1,294 | 1,786, 1,917, 2,425 | 6,527, 5,221, 5,581 | 5,011, 5,112, 5,091 |
| 1 | | `19f9e24` | 1,500 | 13, 12, 9.2 | 100, 75, 65 | 2,183, 2,046, 1,917 | 2,271, 2,269, 2,272 |
| 1 | | `19f9e24` | 2,100 | 18, 14, 10 | 118, 98, 74 | 2,078, 1,977, 1,821 | 2,539, 2,545, 2,548 |
| 3 | | 0.2.1 | 1,500 | 664, 762, 786 | 991, 1,163, 1,262 | 4,155, 3,914, 4,096 | 6,419, 6,437, 6,470 |
| 3 | | `02c78c1` | 1,500 | 6.9, 7.9, 7.7 | 18, 20, 22 | 1,883, 2,078, 2,021 | 2,303, 2,298, 2,299 |
| 3 | Hot tenant | 0.2.1 | 2,700, 2,340, 2,030 | 647, 680, 696 | 901, 1,032, 1,049 | 1,652, 1,731, 1,856 | |
| 3 | | `02c78c1` | 3,500, 4,020, 3,490 | 25, 64, 33 | 85, 377, 122 | 1,444, 1,382, 1,526 | |

The hot tenant's rate rose 15% after a pass and fell 13% after a failure. 0.2.1 saved 442, 379 and 330 writes/s, and `02c78c1` 571, 653 and 570.
The latter answered 503 about 21,000, 36,000 and 20,000 times over a whole run, which starts cold with no ramp. We did not record when.

The short runs of sitting 3, also with neighbours. The three shapes had one node at 250 requests/s, for 10 s after 10 s. Time ran out before the last flat-out runs.

| Measure | 0.2.1 | `02c78c1` |
| --- | --- | --- |
| Chats: CPU µs; write p99, ms | 1,925, 1,657, 1,959; 10, 6.8, 9.0 | 1,518, 1,496, 1,583; 7.7, 7.6, 9.1 |
| Orders | 3,606, 3,220, 3,862; 22, 15, 20 | 3,514, 3,578, 3,403; 16, 31, 17 |
| Bundles | 3,408, 3,352, 3,724; 34, 17, 26 | 2,054, 1,996, 1,713; 12, 13, 12 |
| `reads`: a second; CPU µs | 6,667, 8,696, 7,708; 758, 595, 670 | 6,270, 6,170; 693, 719 |
| `hot` | 5,072, 5,892, 6,034; 616, 540, 554 | 5,405, 6,428; 648, 588 |
| `hello` | 27,504, 35,395, 26,523; 192, 146, 193 | 30,438, 30,025; 173, 175 |

Warm reads fell by about a fifth at much the same CPU each, so cores were idle. The window opens 2 s after the objects exist, perhaps before the group has spread over the nodes. That was not checked.
