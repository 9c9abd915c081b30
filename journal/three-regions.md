# Three regions of 100 machines

## The questions

They were written before the run. One machine of 32 cores carries about a tenth of the load that Leasehold is designed for, and [one region](one-region.md) has shown only its own third, with no fault but one.

1. Do 300 nodes carry 150,000 requests a second with nobody giving up, and at what write p99? One leader then renews 300 leases and places 1,800 groups, two thirds of them from 60 or 70 ms away.
2. At that load, how long do a loss of power, a pause, a cut and the leader's death stall objects, when a hundred callers retry against the heirs? Is any answer wrong?
3. Do thirty joins and thirty restarts fail a call, or get a healthy node expired?
4. Does a crowd of 30,000 a second open beside that load, and does anybody give up when a seller's busiest owner dies?
5. What is full first on the way to 300,000 a second: the nodes, the leader or the stores?

The design is for this fleet, and the load needs about 700 cores, so no smaller one answers them. Every phase is rehearsed first on one machine, scaled down.

## The run

It was one run of 61a36a9, and the machines were held for 24 minutes. [The figures](#the-figures) are at the end. The causes below come from logs and CPU samples, and none was reproduced.

| Question | Answer |
| --- | --- |
| 1 | No. East gave up nothing, at 209 ms. West gave up 0.02%, and north collapsed. The leader used under one core |
| 2 | 6.8 s and 4.7 s. The cut fell in north, where it can't be told from the collapse. No answer was wrong |
| 3 | Nobody gave up in east, though 690 attempts were repeated. Three nodes in north had not stopped after 45 s, so our script killed them, and they were expired |
| 4 | No. The second half is still open: our kill came 14 s after the sale had ended |
| 5 | The nodes' CPU, at about 80,000 a second on 110. Of 3.2 busy cores, workerd had 1.45, the node 0.85 and the tunnels 0.35. A store used 2.3 of 8 at most |

The step to 300,000 says nothing of the product, since clients began two thirds of their requests late and ran out of connections. They also ran out in north, and in the large sale.
Each client has seat maps of its own, so the hottest took about 1,000 requests a second.

## North

I first took it for distance: north is the farthest from the code in the control bucket, and its nodes logged "too many functions are starting". Each had about 600 processes where east's had 260,
and those that we looked at were at their memory budget, stopping and starting four a second.

But north was unequal before any load. Our script began to create tenants once east was ready, 4 s before north had joined, and the first tenants are the busiest.
A region's share of the groups went by the nodes that served at that moment. 21 of north's nodes held 8 to 11 tenants and the rest 4 or 5, where every other node had 6, and 1,806 tenants had 1,694 groups.
So we infer that north's 200 busiest tenants shared about 90 groups. Each split then started several tenants' functions on every heir. North made 412 moves during the ramp, and east 49.

An operator could do the same, so it is the product's fault.

| Option | Verdict |
| --- | --- |
| Refuse new tenants while nodes join | Not built. Nothing says when joining has ended, and a region may grow a month later |
| A group for every tenant until they run out | Not built. Three nodes could then hold two million shards, and we have timed no failover of that |
| **At least 480 groups for each region, in place of 480 for the cluster** | Chosen. A node then has no more than it could in a cluster of one region |

That removes this trigger, and not the way that the region stayed down: retries kept every process in use, and no node had room to relieve another. Distance is not ruled out either, since west was worse than east.
We did not borrow the machines again to find out, as the answer would have changed no code for now.

## East and west

| Seen | Cause |
| --- | --- |
| Spells of requests given up, while the median node used 2.4 of 4 cores | Each fell together with one node that could start no more functions. Three of those four were losing 1.3 to 2.2 cores to their hosts |
| One such node stayed full for 200 s, and shed almost nothing | We guess that it is the balancer's rule that others take at most 35% of a node's cores. Nodes now report how busy their machines are, which a fix could use |
| East's median second had a write p99 of 163 ms, and 4 of 300 were within 100 | Not traced. A save took 17 ms at p50 and 43 at p99, and a hold waits for two when its objects are apart |
| The crowd of 30,000 got next to no answers for 7 s | The split to 64 nodes was ordered at 1.5 s, but the owner needed 5.1 s to let go. After that the region was full, and served 20,700 of the crowd |
| The crowd of 10,000 was slower after its opening than in it | It got 13 of 110 nodes, of which 8 ran at 2.9 to 3.4 cores. A sale's shards leave only a node over 85%, so the leader moved their neighbours instead. A stall of 15.7 s began in that second |
| A standby replaced a living leader as the thirty joined | The leader's host was taking over 2 of its 4 cores, during a move, when a standby waits only 0.45 s. No node was expired |

So the rule that keeps a sale's shards still, which we added after the run on one region, did not end the spikes in mid-sale. The next work is on what both runs found: a full owner is slow to hand over.
[Pacing calls for each process](bugs/backlog-cuts-pending-work.md) would keep its queue in the node, where a move can redirect it.

## The figures

300 virtual machines of 4 cores, in regions 60 to 80 ms apart, ran 1,800 tenants and 30,000 ticket shops, drawn by Zipf 0.99. The stores were seven MinIOs with their data in memory. Clients wait 2 s for an attempt, and give up after 15 s.
Traffic went through tunnels on the machines' own cores, processors differ, and hosts took up to half the cores of some.

This run was of 61a36a9, with an earlier form of [these commands](../docs/internals/load-testing.md#a-whole-run-on-many-machines). It made 14 million objects, and 110 million calls were checked: those of every seat map, and of one cart in 20.

![Requests and each region's write p99, second by second](plots/fleet.svg)

| Write p99 in ms; requests given up | East | West | North |
| --- | --- | --- | --- |
| 50,000 requests a second in each region, for 5 minutes | 209; 0 | 426; 3,038 | Over 15,000; 361,046 |
| Four faults, in 110 s | 381; 1,380 | 1,491; 3,161 | Over 15,000; 1,018,822 |
| Thirty nodes join | 287; 0 | 2,048; 664 | Over 15,000; 137,361 |
| Thirty restart in turn | 197; 0 | 721; 1,629 | Over 15,000; 712,489 |
| 62,000 a second in each, for 25 s | 541; 0 | 2,490; 1,227 | Over 15,000; 268,862 |
| 73,000 | 1,040; 1,608 | 2,130; 3,966 | Over 15,000; 623,841 |
| 87,000 | Over 15,000; 79,417 | Over 15,000; 109,445 | Over 15,000; 912,986 |

In the first phase the fleet answered 148,700 requests and saved 24,200 writes a second. It answered 210,000 at most: 110 nodes have no CPU left at about 80,000.

North's busiest tenants were created while its nodes were joining, and we infer that they shared groups. That no longer happens, but the run has not been repeated.

| Fault | Longest stall; the target is 5 s |
| --- | --- |
| A node with 7,090 open objects loses power | 6.8 s |
| One with 6,585 is paused for 20 s | 4.7 s |
| One is cut off for 20 s | Unknown, since it was in north. It was expired after 2.8 s |
| The leader is killed | Not measured. Another led after 0.7 s |

| Unannounced crowd, in 10 s, beside that load | Write p99 in ms: first 20 s; next 20 s | Given up |
| --- | --- | --- |
| 10,000 a second | 1,573; 7,668. The targets are 1,000 and 100 | 4 of 349,000 |
| [30,000](plots/opening-30k.svg), which filled its region | Over 15,000 | 22% |

![The opening of the smaller sale](plots/opening-10k.svg)

No healthy node was expired. Three in north were killed, having not stopped 45 s after SIGTERM.
