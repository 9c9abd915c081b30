# The last table at full size

[The questions](old-and-new-on-one-fleet.md#the-questions-written-before-the-runs) were written before the run. [The first table](the-full-size-table.md) is of 47ab3475, on other machines.

## The run

Commit 6d8b2ac9 and then 6313473, both plain release builds, ran once each on the same 300 virtual machines of 4 cores. The three regions were 60, 70 and 80 ms apart. Each had three MinIOs of 8 cores in memory, and eight clients.
Of 45 machines for those roles, the eight whose hosts took most in a trial became the spares. Traffic went through tunnels on the machines' own cores, processors differ, and hosts took 7 to 10% of the nodes' cores.
It cost 573 core-hours, of which 180 went on starting the machines, and about 120 on deploying the shops twice.

    leasehold-check fleet ... --tenants 1800 --functions 30000 --parallel 700 --seconds 335 \
        --load "--rate 75000 --ramp 25 --steps 90=105000,190=125000,200=150000,290=300000,310=75000 --audit-every 50 --audit-seconds 35" \
        --opening-at 60 --opening "--rate 30000 --ramp 1 --seconds 25 --events 3 --connections 3000 --audit-seconds 15" \
        --fault 125:kill:m70 --fault 127:crash:m170 --fault 129:pause:m270 --fault 149:resume:m270 ... -- --memory-budget-mb 11000

The other faults started eight spares at second 160, and restarted five nodes of each region 4 s apart from 165. From outside, m80 was cut off from about 143 to 155, and m180 lost power at 149.
6313473 had no faults, and `--seconds 195 --steps 90=105000,125=125000,135=150000`.

**The brief's load is served, and the main job's number is still zero: no rate kept write p99 within 100 ms.** No answer was wrong, of 33.6 million calls that were checked and 640,000 of the opening. Those are every seat map's, and those of one cart in 50.

| Build | Offered | Seconds | Saved writes | Write p50, ms | The limit | Write p99 | Over 100 ms, % | Gave up | Hosts took, % | CPU ms a request | Processes a node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6d8b2ac9 | 75,000 | 30 to 60 | 12,256 | 40 | 11 | 291 | 7 | 0 | 10 | 7.4 | 320 |
| 6313473 | | 30 to 60 | 12,238 | 42 | | 582 | 11 | 0 | 10 | 6.5 | 238 |
| 6d8b2ac9 | 105,000 | 100 to 125 | 17,107 | 39 | 11 | 166 | 5 | 0 | 7 | 6.0 | 375 |
| 6313473 | | 100 to 125 | 17,141 | 55 | | 2,097 | 23 | 1,196 | 10 | 6.0 | 286 |
| **6d8b2ac9** | **150,000** | 230 to 290 | **24,412** | **72** | 12 | **381** | 28 | **1** | 8 | 5.1 | 428 |
| 6313473 | | 165 to 195 | 24,324 | 69 | | 4,653 | 30 | 14,337 | 7 | 5.2 | 323 |

Each window at 150,000 begins 30 s after the step. The old build's is half as long, and the new one's first half had 455 ms. The load has a write in six, and one in 40 of those is refused for a seat that is taken, so it can't save 25,000.
The limit is two round trips, the put that one in ten beats, and 1 ms each for stock workerd's handler and objects. The clients began 1 to 4% of their requests over 5 ms late.

**This round bought the tail, and not the typical write or the CPU.** At 150,000 write p99 is a twelfth of the old build's. The typical write is the same, at six times the limit, where the aim was two. At 75,000 a request costs 14% more CPU, and a node has a third more processes.

The windows leave out some bad seconds. Just after the ramp, one node of the east lost over half of its cores, and 32 requests gave up before it had shed. From 200 to 290 as a whole, write p99 was 447 ms.

## At 150,000 a second

| Phase, mean ms | The typical write | The slowest 1% | The limit | The typical read |
| --- | --- | --- | --- | --- |
| Routing and answering | 0.2 | 0.2 |  | 0.2 |
| Finding a node for the handler | 7.0 | 70.6 |  | 5.7 |
| To the handler's node and back | 5.3 | 34.9 |  | 4.6 |
| Getting the handler's process | 0.0 | 0.1 |  | 0.0 |
| Handler: queued and running | 9.2 | 40.0 | 1.0 | 7.6 |
| Relaying calls | 0.3 | 26.9 |  | 0.2 |
| Waiting for the owner's credit | 0.0 | 132.7 |  | 0.0 |
| To the owner and back | 3.6 | 42.1 | 1.4 | 2.8 |
| Held by a move or a failover | 0.0 | 2.8 |  | 0.0 |
| Opening the object | 0.6 | 115.8 |  | 0.0 |
| Waiting for the object's turn | 0.1 | 47.4 |  | 0.0 |
| Objects: queued and running | 16.2 | 210.2 | 1.0 | 4.3 |
| Gate: until the batch is sent | 0.4 | 2.4 |  | 0.1 |
| Gate: to the scribe and back | 7.0 | 11.8 |  | 0.9 |
| Gate: the put, with its checks | 15.9 | 15.2 | 7.0 | 3.6 |
| Gate: other waits | 0.5 | 12.0 |  | 0.1 |
| On a node that didn't tell | 0.0 | 0.3 |  | 0.0 |
| One attempt, at its entry | 66.3 | 765.4 |  | 30.3 |
| The rest: client to entry, and retries | 6.1 | 74.4 | 1.4 | 5.8 |
| **In all, at the client** | 72.4 | 839.8 | 11.8 | 36.0 |

| Machines' time, in cores | Mean | Least | Median | 90% | Most |
| --- | --- | --- | --- | --- | --- |
| A node: computing | 2.45 | 0.02 | 2.54 | 2.87 | 5.54 |
| Sending and receiving, in interrupts | 0.14 | 0.00 | 0.14 | 0.17 | 0.21 |
| Taken by its host | 0.34 | 0.01 | 0.20 | 0.89 | 1.83 |
| Waiting for its disk | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Idle | 1.09 | 0.63 | 1.05 | 1.31 | 3.95 |
| Its work's wait for a core, in ms | 10.53 | 3.59 | 8.85 | 16.86 | 71.73 |
| A store: idle | 5.90 | 3.12 | 6.11 | 6.52 | 6.64 |
| A coordinator: idle | 3.49 | 2.84 | 3.81 | 3.82 | 3.82 |
| A client: idle | 1.95 | 1.40 | 2.06 | 2.23 | 2.34 |

| The slowest 1% waited on | % of their time | Most of it | % busy | % taken by its host | Wait for a core, ms | Why |
| --- | --- | --- | --- | --- | --- | --- |
| m314 | 14 | Waiting for the owner's credit | 65 | 7 | 48.5 | one process, or none of these |
| m339 | 10 | Waiting for the owner's credit | 71 | 1 | 9.5 | one process, or none of these |
| m286 | 5 | Objects: queued and running | 56 | 16 | 71.7 | a slower machine |
| m267 | 5 | Objects: queued and running | 70 | 2 | 11.8 | one process, or none of these |
| m254 | 5 | Objects: queued and running | 77 | 5 | 16.1 | one process, or none of these |

| Why the last were last | % of their time | Machines |
| --- | --- | --- |
| a slower machine | 24 | 83 |
| more work | 4 | 3 |
| one process, or none of these | 71 | 208 |
| waiting for the store | 2 | 9 |

| Moves: seconds from the leader's order | Machines | Half done | 90% | Last | The last was |
| --- | --- | --- | --- | --- | --- |
| ordered | 62 | 0.00 | 0.00 | 0.00 | m14 |
| taken up by the owner | 75 | 0.06 | 0.11 | 0.18 | m332 |
| heirs warm | 75 | 0.65 | 1.31 | 1.58 | m161 |
| assigned | 152 | 0.69 | 1.56 | 2.01 | m263 |
| adopted | 152 | 0.73 | 1.58 | 2.03 | m263 |
| released | 75 | 0.84 | 1.45 | 1.85 | m332 |
| first call answered | 152 | 1.05 | 2.00 | 9.58 | m41 |

The spares count as nodes, and three had 8 cores. Each step of a move counts the machines that take it, so a later step can have the earlier median.

**Up to the 90%, work waits for cores that are 73% taken.** By our count of its path, a write needs a turn on a core ten times or more, and the median node's wait for one is 9 ms. The machines neither send nor use their disks much, and the stores are three quarters idle.
Of the 5.1 ms that a request costs, workerd has 2.1 and the node 1.6. The virtual machine's own programs, with the tunnel, count 1.8.

**The last ones are no longer on slow machines.** Those had 79% of the slowest writes' time in the first table, and have 24% now. Two thirds is at the owner: in a process's queue, for its credit or its turn, or for an object to be opened. Those nodes mostly have idle cores, so we infer that one process is full.
The regions' write p99 were 252, 369 and 582 ms.

## At 105,000 a second

| Phase, mean ms | The typical write | The slowest 1% | The limit | The typical read |
| --- | --- | --- | --- | --- |
| Routing and answering | 0.2 | 0.2 |  | 0.2 |
| Finding a node for the handler | 3.3 | 32.8 |  | 3.2 |
| To the handler's node and back | 2.9 | 13.6 |  | 2.8 |
| Getting the handler's process | 0.0 | 1.1 |  | 0.0 |
| Handler: queued and running | 4.3 | 14.7 | 1.0 | 3.5 |
| Relaying calls | 0.1 | 4.4 |  | 0.1 |
| Waiting for the owner's credit | 0.0 | 0.8 |  | 0.0 |
| To the owner and back | 1.3 | 20.9 | 1.4 | 1.2 |
| Held by a move or a failover | 0.0 | 1.8 |  | 0.0 |
| Opening the object | 0.3 | 24.0 |  | 0.0 |
| Waiting for the object's turn | 0.0 | 7.1 |  | 0.0 |
| Objects: queued and running | 7.6 | 84.8 | 1.0 | 2.0 |
| Gate: until the batch is sent | 0.1 | 2.1 |  | 0.0 |
| Gate: to the scribe and back | 3.6 | 13.1 |  | 0.1 |
| Gate: the put, with its checks | 11.2 | 17.4 | 5.7 | 1.6 |
| Gate: other waits | 0.2 | 3.5 |  | 0.0 |
| On a node that didn't tell | 0.0 | 0.5 |  | 0.0 |
| One attempt, at its entry | 35.2 | 243.2 |  | 14.7 |
| The rest: client to entry, and retries | 4.2 | 27.3 | 1.4 | 4.0 |
| **In all, at the client** | 39.4 | 270.5 | 10.6 | 18.7 |

| Machines' time, in cores | Mean | Least | Median | 90% | Most |
| --- | --- | --- | --- | --- | --- |
| A node: computing | 1.92 | 0.00 | 1.98 | 2.50 | 2.76 |
| Sending and receiving, in interrupts | 0.12 | 0.00 | 0.12 | 0.15 | 0.19 |
| Taken by its host | 0.29 | 0.00 | 0.11 | 0.83 | 2.46 |
| Waiting for its disk | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 |
| Idle | 1.69 | 0.67 | 1.61 | 2.03 | 7.99 |
| Its work's wait for a core, in ms | 5.65 | 1.84 | 4.03 | 10.10 | 53.81 |
| A store: idle | 6.21 | 3.40 | 6.42 | 6.72 | 7.10 |
| A coordinator: idle | 3.46 | 3.15 | 3.39 | 3.84 | 3.84 |
| A client: idle | 2.35 | 1.12 | 2.39 | 2.80 | 2.91 |

| Why the last were last | % of their time | Machines |
| --- | --- | --- |
| a slower machine | 32 | 70 |
| it didn't tell | 0 | 1 |
| one process, or none of these | 61 | 214 |
| waiting for the store | 7 | 14 |

With two fifths of the cores idle, the typical write is still 39 ms. The put with its checks takes 11, and the objects 8. Reaching the entry, finding a node for the handler, going there and going to the scribe take 3 to 4 each.

## An opening

One cold shop in each region got 10,000 requests a second within 1 s, beside the 75,000. Nobody gave up; with the old build, two did.

| Second | 0 | 1 | 2 | 3 | 4 | 5 to 24 |
| --- | --- | --- | --- | --- | --- | --- |
| Its write p99, ms | 2,720 | 1,982 | 811 | 311 | 260 | 147 to 532 |
| With 6313473 | 4,653 | 3,473 | 2,687 | 1,311 | 696 | 483 to 1,606 |

Seconds 3 to 24 as a whole had 199 and 1,032. The targets are 1,000, and 100 from the third second. The slowest writes waited for the three first owners' credit, and the worst of those had lost a third of its cores. These steps are of all moves in those 25 s. Half of the heirs answered after 0.4 s and 90% after 1.1, where the aim is 0.7.

| Moves: seconds from the leader's order | Machines | Half done | 90% | Last | The last was |
| --- | --- | --- | --- | --- | --- |
| ordered | 36 | 0.00 | 0.00 | 0.02 | m14 |
| taken up by the owner | 41 | 0.07 | 0.12 | 0.25 | m236 |
| assigned | 267 | 0.35 | 0.94 | 1.28 | m285 |
| adopted | 266 | 0.40 | 0.94 | 1.61 | m166 |
| first call answered | 257 | 0.42 | 1.08 | 1.82 | m335 |
| heirs warm | 41 | 0.72 | 0.99 | 1.06 | m207 |
| released | 41 | 0.84 | 1.11 | 1.17 | m207 |

## Faults

At 105,000, the longest stalls were 3.5 s for the crashed process, 3.9 for the killed node, 4.7 for the pause, 5.1 for the cut and 6.7 for the loss of power. The target is 4. The first three overlapped. No other node was expired while the load lasted; the old build expired one with no fault.

| A failover: seconds from the fault on m170 | Machines | Half done | 90% | Last | The last was |
| --- | --- | --- | --- | --- | --- |
| expired | 1 | 0.88 | 0.88 | 0.88 | m14 |
| sealed | 1 | 1.56 | 1.56 | 1.56 | m14 |
| assigned | 15 | 1.63 | 1.65 | 1.66 | m160 |
| adopted | 15 | 1.67 | 1.98 | 2.00 | m178 |
| first call answered | 15 | 1.67 | 2.09 | 2.10 | m160 |

| A failover: seconds from the fault on m270 | Machines | Half done | 90% | Last | The last was |
| --- | --- | --- | --- | --- | --- |
| expired | 1 | 3.01 | 3.01 | 3.01 | m14 |
| sealed | 1 | 3.20 | 3.20 | 3.20 | m14 |
| assigned | 7 | 3.28 | 3.29 | 3.29 | m340 |
| adopted | 7 | 3.32 | 3.90 | 3.90 | m340 |
| first call answered | 7 | 3.42 | 4.02 | 4.02 | m340 |

| A failover: seconds from the expiry at 152 | Machines | Half done | 90% | Last | The last was |
| --- | --- | --- | --- | --- | --- |
| expired | 1 | 0.00 | 0.00 | 0.00 | m14 |
| sealed | 1 | 0.18 | 0.18 | 0.18 | m14 |
| assigned | 11 | 0.28 | 0.29 | 0.29 | m231 |
| adopted | 11 | 0.34 | 0.57 | 0.61 | m214 |
| first call answered | 11 | 0.43 | 0.63 | 0.65 | m214 |

After the loss of power, the heirs answered 0.65 s after the expiry, and so about 4 s after the fault. The rest of that stall is not explained. The joins cost nothing that we could see. Write p99 was 483 ms through the restarts, and 1.8 s in their last nine seconds.

## At 300,000 a second

The fleet answered 153,000 a second, and 136,000 in its worst second. So it keeps 90% of what it had served, though we don't know its true peak. **The nodes' cores fill first:** the median node computed for 3.1 and its work waited 134 ms, while the stores were over half idle.
The clients were a limit too. They began 83% of their requests late, and had no connection for 57 million attempts. 31% of requests gave up, and the longest stall was 44 s.

When the load fell to 75,000, the clients still held up to 15 s of requests, and the fleet worked those off at up to 177,000 a second. The typical write was back at 80 ms after 11 s, and write p99 at 426 after 15. The target is 5 s.

## What stands in the way

1. **A write's ten turns on busy cores.** At 105,000 a twentieth of the writes take over 100 ms, and at 150,000 over a quarter. The same write takes 13 ms on three nodes of one machine. Fewer hops would help most: 68% of requests are forwarded, and each of those is [offered first](where-a-handler-runs.md#the-offer-stays).
2. **Queues at owners that have idle cores,** which have most of the tail.
3. **CPU.** [Its profile is flat](old-and-new-on-one-fleet.md#where-the-cpu-goes), and we know no source for much. These machines have a quarter to spare at 150,000, and the set before them had none.
4. **Leaving a starved machine** takes 3 s from the order, and its callers wait meanwhile.

A wrong guess: after [the region of 100](old-and-new-on-one-fleet.md#one-region) we expected both builds to fill these machines. Their hosts took half as much, and neither did.
