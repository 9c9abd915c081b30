# The old and the new build on one fleet

## The questions, written before the runs

[The first table at full size](the-full-size-table.md) had no other build beside it, and [24 machines](uneven-machines.md) had only one run of 6313473. Three equal nodes have a lower peak than that release.
So we don't know whether this round's work made the main job faster. One region of 100 machines is the smallest fleet that has the job's 10,000 functions and its hundreds of processes on each node.

1. On one set of machines, in turn, what are the two builds' write p50 and p99 at 25,000 and 50,000 requests a second, and their stalls when a node is lost at the top?
2. Where does the CPU go, and is there anything to mend before the full size is paid for?
3. Does the new build answer rightly through a loss of power, a pause, a cut, joins and a rolling restart at 50,000?
4. At twice its capacity, does a region serve 90% of its peak, and is it well 5 s after the load falls?

All three regions then answer one more: what does the round's final code do at the brief's load, beside 6313473, and what fills first?

## One region

100 nodes of 4 cores ran 600 tenants and 10,000 shops, with four MinIOs of 4 cores in memory and eight clients. All were plain release builds. Traffic went through tunnels on the machines' own cores, and processors differ.
The stores, the clients and the coordinator got the 13 machines of 118 whose hosts took least in a trial of 12 s. The runs took turns in the order below, and cost 360 core-hours with one that was lost.

    leasehold-check fleet ... --tenants 600 --functions 10000 --parallel 400 --seconds 175 \
        --load "--rate 25000 --ramp 20 --steps 55=35000,65=50000 --audit-every 50 --audit-seconds 20" \
        --fault 155:kill:m59 -- --memory-budget-mb 11000

| Build | Hosts took, % | At 25,000: write p50; p99, ms | Gave up | CPU ms a request | At 50,000: answered | Saved writes | Write p50 | Gave up, % | A lost node's stall, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4d06d312 | 17; 15 | 69; 315 | 0 | 8.1 | 47,551 | 8,009 | 430 | 4.8 | 21 |
| 6313473 | 19; 12 | 86; 7,668 | 1,325 | 7.7 | 29,798 | 4,768 | 9,568 | 40 | 36 |
| 4d06d312 | 17; 15 | 82; 745 | 0 | 7.8 | 34,621 | 5,823 | 1,917 | 31 | 29 |
| 6313473 | 17; 12 | 89; over 15,000 | 7,158 | 7.7 | 28,745 | 4,648 | 10,355 | 43 | 39 |
| 4d06d312 | 12; 12 | 52; 418 | 0 | 7.3 | 38,206 | 6,641 | 1,278 | 24 | 17 |
| 6313473 | 14; 11 | 70; 2,064 | 213 | 7.0 | 30,012 | 4,876 | 8,913 | 40 | 34 |
| 4d06d312, with [the balancer's last mends](uneven-machines.md) | 15; 14 | 68; 827 | 0 | 7.7 | 48,807 | 8,213 | 365 | 2.4 | 10 |

The windows are seconds 25 to 55 and 95 to 155. From the third run on, one store's host took 54 to 66% of its cores. No answer was wrong, of 5.9 million that were checked in each run. Three audits ran out of time, with 4, 4,699 and 1,829 objects unread.

**The new build is better in every pair, and meets no target.** At 25,000 its write p99 is a fifth to under a twentieth of the old one's, and nobody gives up. Its typical write is 52 to 82 ms, where the target is 22.
At 50,000 both fill the machines. The old one then collapses every time, with 670 to 720 processes a node and over 400 starts a second. The new one has 370 to 500 processes.

**It is no cheaper.** At 25,000 a request takes 2 to 5% more CPU than before. In the 10 s at 35,000 its typical write was slower in two pairs of three: 112 against 88 ms, and 128 against 111.

### Where the CPU goes

| ms a request, in the first pair | New, at 25,000 | Old | New, at 50,000 | Old |
| --- | --- | --- | --- | --- |
| workerd | 3.3 | 3.5 | 2.3 | 2.7 |
| The node | 2.5 | 2.4 | 1.9 | 1.6 |
| The virtual machine's own programs and kernel threads, with the tunnel | 2.9 | 2.7 | 1.8 | 1.8 |

These are the programs' own counts, which add up to more than the machines'. So **about a third of the CPU is the rig's,** and the product needs 4.2 ms where three nodes on one machine need 2.2.
We profiled a node at 35,000 for anything to mend. Its largest function was the allocator's, with 0.7% of the machine, and HTTP/2 had 2% in all. Nothing stood out. We guess that hundreds of processes leave each other cold caches.

A full machine still had 0.5 of its 4 cores idle, while its work waited 70 ms for one. Its kernel is booted with `sched_vcpu_pack=15`, which we guess keeps work on fewer cores. We left that alone.

### A store that is full

The second and third runs of 4d06d312 collapsed for another reason than the old build's. The robbed store had no idle core for 75 to 80 of 90 seconds. The leader blames a node for a stalled log if its own small puts to that store take under a second. So it ended 11 and 3 leases.
All were that store's writers. Their logs then had to be sealed on the same store, which took up to 34 s, and their clients' retries filled the region. The old build met the same store with a third fewer puts, and lost no node to it.

So a cure made it worse. The leader could see that all the stalled logs share a bucket. But a rack that is cut off from its store looks the same, and must lose its shards within 15 s. We changed nothing, and it is a known issue.

### A run that was lost

The run with faults and twice the capacity gave its clients 16,000 connections each, under a limit of 20,000 files. Idle connections count too, and all eight ran out in the overload and saved nothing. The tool now refuses that number.
Its logs show only that the one client we read kept its rate through every fault, at 35,000. No answer of it was checked. Questions 3 and 4 went to [the full size](the-last-table.md#faults).

The last run, of all three regions, takes the faults at 105,000 a second, where stalls can still be told from overload. It then climbs to 150,000 and 300,000, and falls to 75,000. 6313473 follows on the same machines. [The last table](the-last-table.md) has that run.
