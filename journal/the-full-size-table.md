# The table at full size

## The questions, written before the runs

One machine can't answer these, since they are about hosts that take their guests' cores, a network with tunnels, and 30,000 functions.

1. On 300 nodes in three regions, what is the highest rate at which write p99 stays within 100 ms, if there is one?
2. Which phases take the typical write's time, and which the slowest 1%'s, now that handlers and shards avoid delayed nodes?
3. Does the brief's 150,000 a second still collapse a region, and does it recover when the load falls?
4. When have half, 90% and all of the machines finished each step of an opening and of a failover?

A small fleet goes first, with one question: does `leasehold-check fleet`, which has only run on loopback, work on separate machines? A mistake at full size costs 22 core-hours a minute.

A second small fleet asks: on machines whose hosts really take their cores, do the controller and moves that leave at once lower write p99, or do they thrash? 24 nodes are the fewest that have scribes, several slow machines at once, and room to avoid them.

## The run

Commit 47ab3475, a plain release build, on 300 virtual machines of 4 cores in three regions, 60, 70 and 80 ms apart. They ran 1,800 tenants and 30,000 ticket shops, drawn by Zipf 0.99. Each region had two MinIOs of 8 cores in memory, and eight clients.
Traffic went through tunnels on the machines' own cores, processors differ, and **hosts took 11 to 16% of the cores, and two thirds of some.** It is one run, and no other build ran on these machines. It cost 322 core-hours, of which 90 went on starting them and 55 on deploying the shops.

    leasehold-check fleet ... --tenants 1800 --functions 30000 --parallel 700 --seconds 275 \
        --load "--rate 60000 --ramp 25 --steps 125=105000,160=150000,250=60000 --audit-every 50 --audit-seconds 40" \
        --opening-at 70 --opening "--rate 30000 --ramp 1 --seconds 25 --events 3 --audit-seconds 20" \
        --fault 108:kill:m60 --fault 108:kill:m170 --fault 108:kill:m280 -- --memory-budget-mb 11000

**The main job's number is still zero: no rate kept write p99 within 100 ms.** No answer was wrong, of 22.2 million that were checked: every seat map's, and those of one cart in 50.

| Offered, a second | Seconds | Answered | Saved writes | Write p50, ms | The limit | Write p99 | Gave up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 25 to 70 | 59,973 | 9,810 | 60 | 14 | 623 | 0 |
| 105,000 | 125 to 160 | 104,915 | 17,094 | 98 | 15 | 1,040 | 1,994 |
| **150,000, after 30 s of it** | 190 to 250 | **138,542** | **22,906** | **475** | 18 | Over 15,000 | **683,357, or 7.6%** |
| 60,000 again, from 5 s after the fall | 255 to 260 | 60,028 | 9,760 | 84 | | 1,196 | 225 |

The limit is two round trips, the put that one in ten beats, and 1 ms each for stock workerd's handler and objects. The clients were robbed too, and began 3 to 6% of their requests over 5 ms late.
In the first 30 s at 150,000 they ran out of connections 3.5 million times, so they were part of the limit there.

## At 60,000 a second: the tail

| Phase, mean ms | The typical write | The slowest 1% | The limit | The typical read |
| --- | --- | --- | --- | --- |
| Routing and answering | 0.2 | 3.0 |  | 0.2 |
| Waiting at the door | 0.0 | 0.1 |  | 0.0 |
| Finding a node for the handler | 5.9 | 80.6 |  | 5.1 |
| To the handler's node and back | 4.8 | 37.1 |  | 4.2 |
| Getting the handler's process | 0.0 | 10.9 |  | 0.0 |
| Handler: queued and running | 4.8 | 16.8 | 1.0 | 3.7 |
| Relaying calls | 0.1 | 108.4 |  | 0.1 |
| Waiting for the owner's credit | 0.0 | 74.2 |  | 0.0 |
| To the owner and back | 1.8 | 54.0 | 2.2 | 1.8 |
| Held by a move or a failover | 0.0 | 9.9 |  | 0.0 |
| Opening the object | 0.4 | 238.3 |  | 0.0 |
| Waiting for the object's turn | 0.0 | 76.0 |  | 0.0 |
| Objects: queued and running | 9.1 | 156.4 | 1.0 | 2.2 |
| Gate: until the batch is sent | 0.2 | 8.6 |  | 0.0 |
| Gate: to the scribe and back | 4.9 | 17.5 |  | 0.4 |
| Gate: the put, with its checks | 19.3 | 134.2 | 7.6 | 2.6 |
| Gate: other waits | 0.2 | 66.3 |  | 0.1 |
| On a node that didn't tell | 0.0 | 0.1 |  | 0.0 |
| One attempt, at its entry | 51.7 | 1092.3 |  | 20.4 |
| The rest: client to entry, and retries | 8.9 | 39.1 | 2.2 | 8.3 |
| **In all, at the client** | 60.6 | 1131.4 | 13.9 | 28.7 |

| Machines' time, in cores | Mean | Least | Median | 90% | Most |
| --- | --- | --- | --- | --- | --- |
| A node: computing | 1.60 | 0.35 | 1.72 | 2.07 | 2.84 |
| Sending and receiving, in interrupts | 0.10 | 0.05 | 0.09 | 0.12 | 0.16 |
| Taken by its host | 0.63 | 0.00 | 0.42 | 1.59 | 2.62 |
| Waiting for its disk | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 |
| Idle | 1.64 | 0.81 | 1.69 | 1.98 | 2.43 |
| Its work's wait for a core, in ms | 9.85 | 1.90 | 5.92 | 20.52 | 74.70 |
| A store: idle | 4.67 | 1.96 | 5.34 | 6.48 | 6.48 |
| A coordinator: idle | 3.41 | 2.47 | 3.84 | 3.91 | 3.91 |
| A client: idle | 2.15 | 0.91 | 2.44 | 2.83 | 3.10 |

| Why the last were last | % of their time | Machines |
| --- | --- | --- |
| a slower machine | 79 | 148 |
| more work | 0 | 4 |
| one process, or none of these | 10 | 132 |
| waiting for the store | 10 | 11 |

| Moves: seconds from the leader's order | Machines | Half done | 90% | Last | The last was |
| --- | --- | --- | --- | --- | --- |
| ordered | 39 | 0.00 | 0.00 | 0.00 | m1 |
| taken up by the owner | 42 | 0.05 | 0.09 | 0.18 | m166 |
| heirs warm | 42 | 1.64 | 1.74 | 1.79 | m83 |
| released | 42 | 1.82 | 2.15 | 2.22 | m83 |
| assigned | 254 | 1.94 | 2.30 | 2.41 | m329 |
| adopted | 254 | 2.01 | 2.38 | 2.74 | m195 |
| first call answered | 254 | 2.27 | 2.77 | 3.70 | m248 |

**Two fifths of the cores were idle, and the slowest writes still waited on slow machines,** for 79% of their time. Half of all machines lost a tenth or more. The controller moved 1,300 shards a second, and that didn't clear the tail.
Opening an object is the largest part of it. We guess that it is cold starts on heirs, which would make moves part of the cause; the traces don't say whether an opening followed a move. [On 24 machines](uneven-machines.md) it was the donors.
A move spends 1.6 s warming its heirs, 0.4 s from there to the adoption, and 0.3 s more before its first answer.

The typical write is as slow as in the [study of 6313473](where-the-time-goes.md). A third of it is the put with its checks, at 19 ms where a quick one takes 8. Finding a handler's node and going there take 11 ms.

## At 150,000 a second: the cores

| Phase, mean ms | The typical write | The slowest 1% | The limit | The typical read |
| --- | --- | --- | --- | --- |
| Routing and answering | 0.3 | 0.3 |  | 0.3 |
| Waiting at the door | 19.2 | 172.6 |  | 11.4 |
| Finding a node for the handler | 47.6 | 604.4 |  | 40.5 |
| To the handler's node and back | 45.3 | 54.9 |  | 38.6 |
| Handler: queued and running | 74.0 | 209.7 | 1.0 | 60.3 |
| Relaying calls | 6.9 | 59.3 |  | 4.0 |
| Waiting for the owner's credit | 0.4 | 134.9 |  | 0.1 |
| To the owner and back | 30.9 | 36.2 | 2.2 | 17.7 |
| Held by a move or a failover | 0.3 | 2.7 |  | 0.1 |
| Opening the object | 7.7 | 71.8 |  | 0.2 |
| Waiting for the object's turn | 3.3 | 275.2 |  | 2.1 |
| Objects: queued and running | 104.5 | 142.6 | 1.0 | 31.1 |
| Gate: until the batch is sent | 4.2 | 1.2 |  | 1.0 |
| Gate: to the scribe and back | 22.8 | 4.0 |  | 4.3 |
| Gate: the put, with its checks | 59.9 | 8.9 | 12.1 | 13.5 |
| Gate: other waits | 8.4 | 5.4 |  | 1.8 |
| On a node that didn't tell | 0.3 | 404.8 |  | 0.0 |
| One attempt, at its entry | 436.0 | 2188.8 |  | 226.9 |
| The rest: client to entry, and retries | 42.0 | Gave up | 2.2 | 65.4 |
| **In all, at the client** | 478.1 | Gave up | 18.4 | 292.4 |

| Machines' time, in cores | Mean | Least | Median | 90% | Most |
| --- | --- | --- | --- | --- | --- |
| A node: computing | 2.79 | 0.02 | 2.94 | 3.18 | 3.26 |
| Sending and receiving, in interrupts | 0.14 | 0.00 | 0.15 | 0.17 | 0.19 |
| Taken by its host | 0.45 | 0.01 | 0.27 | 1.05 | 2.60 |
| Waiting for its disk | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 |
| Idle | 0.59 | 0.27 | 0.55 | 0.72 | 3.96 |
| Its work's wait for a core, in ms | 137.59 | 17.03 | 76.85 | 204.77 | 2696.77 |
| A store: idle | 4.21 | 1.68 | 4.22 | 5.75 | 5.75 |
| A coordinator: idle | 3.08 | 1.63 | 3.80 | 3.82 | 3.82 |
| A client: idle | 1.51 | 0.83 | 1.56 | 1.86 | 2.03 |

| Why the last were last | % of their time | Machines |
| --- | --- | --- |
| a slower machine | 38 | 89 |
| it didn't tell | 32 | 44 |
| more work | 19 | 90 |
| one process, or none of these | 11 | 65 |
| waiting for the store | 0 | 3 |

| Moves: seconds from the leader's order | Machines | Half done | 90% | Last | The last was |
| --- | --- | --- | --- | --- | --- |
| ordered | 337 | 0.00 | 0.00 | 0.00 | m1 |
| taken up by the owner | 700 | 0.13 | 0.33 | 3.66 | m289 |
| heirs warm | 700 | 0.60 | 2.45 | 6.99 | m289 |
| released | 700 | 0.76 | 2.66 | 8.10 | m289 |
| assigned | 1530 | 0.80 | 2.81 | 8.27 | m307 |
| adopted | 1530 | 0.87 | 2.85 | 8.29 | m307 |
| first call answered | 1522 | 1.45 | 3.58 | 11.55 | m102 |

**The machines were busy.** The median machine was 93% full by its host's count, and work waited 77 ms for a core. A node computed for 2.8 cores to answer 470 requests a second, or 6 ms each, against 2.2 on one machine.
Between 60,000 and 105,000, each further request cost 3.7 ms, and the rest, 0.85 of a core, didn't grow with the load. That includes the tunnels and the recorder.

At the end the nodes had 168,000 processes, or 565 each, in 8.8 GB. They had started 202,000, at 0.11 s each, and forwarded 17.5 million requests of 25 million.
The region no longer stays down: it served 92% of what came, and the typical write was back at 84 ms five seconds after the load fell. But it took until second 190 to get there, some objects stalled for over 100 s, and two nodes were expired with no fault.

Moves left 666,000 stragglers, of which 366 were lost and 336 dropped. Four nodes reset 98 processes. 1,640 objects were reset with unfinished work. We don't know in which seconds.

## An opening

One cold shop in each region got 10,000 requests a second within 1 s, over 24 seat maps, beside the 60,000. Nobody gave up.

| Second | 0 | 1 | 2 | 3 | 4 | 7 | 8 to 24 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Its write p99, ms | 5,571 | 3,211 | 2,294 | 1,458 | 573 | 283 | 279 to 1,131 |

The targets are 1,000, and 100 from the third second. The slowest waited for the first owners' credit. These steps are of all moves in those 25 s, and not only the splits.

| Moves: seconds from the leader's order | Machines | Half done | 90% | Last | The last was |
| --- | --- | --- | --- | --- | --- |
| ordered | 33 | 0.00 | 0.01 | 0.02 | m1 |
| taken up by the owner | 42 | 0.05 | 0.17 | 0.47 | m295 |
| heirs warm | 42 | 0.47 | 1.66 | 1.79 | m297 |
| released | 42 | 0.61 | 1.86 | 2.05 | m124 |
| assigned | 318 | 1.04 | 1.96 | 2.17 | m152 |
| adopted | 318 | 1.11 | 2.01 | 2.76 | m320 |
| first call answered | 318 | 1.51 | 2.31 | 2.95 | m168 |

## A failover

One node in each region was killed at the same moment, at 60,000 a second. Their objects stalled for 5.3, 5.8 and 5.9 s at most, where the target is 4.
The table can't tell faults of one second apart, and mixes in moves of the same groups. This is the one whose steps are its own.

| A failover: seconds from the fault | Machines | Half done | 90% | Last | The last was |
| --- | --- | --- | --- | --- | --- |
| expired | 1 | 3.12 | 3.12 | 3.12 | m1 |
| sealed | 1 | 3.80 | 3.80 | 3.80 | m1 |
| assigned | 5 | 3.84 | 3.85 | 3.85 | m247 |
| adopted | 5 | 3.89 | 4.28 | 4.28 | m269 |
| first call answered | 5 | 4.25 | 5.49 | 5.49 | m318 |

Another seal came only at 5.15 s. The leader is in one region and the logs are in each, so we guess that distance sets it.

## What stands in the way

1. **CPU.** At 6 ms a request these machines hold about 135,000 a second with nothing to spare, and avoiding slow machines needs room. Processes and forwarding are the first things to count: 30,000 functions had 168,000 processes.
2. **Slow machines,** at any rate. The controller doesn't keep up with slowness that half of the fleet has, and each of its moves starts cold processes.
3. **An opening's first owner,** whose credit the crowd waits for.

An [older build](three-regions.md) answered 148,700 a second on other machines, with write p99 of 209 and 426 ms in two regions. Sets of machines differ by more than that, so this run doesn't show whether we have lost speed since. Only both builds on one set can.

## The two small fleets

Twelve nodes showed that the script works, and that the manual named a variable for workerd which doesn't exist. Then 24 nodes ran two builds in turn, once each, with 2,400 shops. Their hosts took 13 to 18%.
The earlier build has assertions on, which costs it some CPU.

| | With routing by delay | And the controller, moves that leave at once, and the new door (844ba93e) |
| --- | --- | --- |
| 250 requests a second a node: write p50; p99, ms | 70; 508 | 51; 389 |
| 500: p50; p99; gave up | 137; 6,816; 1,037 | 139; 1,573; 0 |
| Shards moved a second, at 250 | 43 | 176 |
| An opening of 2,400 a second: worst second's write p99, ms | 4,456 | 1,835 |
| A node is killed: longest stall, s | 3.9 | 4.2 |
