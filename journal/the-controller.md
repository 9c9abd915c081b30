# The controller

[Real machines](uneven-machines.md) later showed that it emptied slow nodes too soon, and all at once. Those rules have changed.

## The problem

On 100 borrowed machines, 80% of the slowest writes spent most of their time on one whose host was taking over a quarter of its cores. The leader went by CPU, and such a node looks half idle.
On 12 machines, after handlers had learned to [avoid slow nodes](where-a-handler-runs.md), three or four were slow at any time, for minutes. They had delays of 11 to 37 ms where the others had 2 to 5.5,
kept their objects, and were behind 74 to 82% of the slowest 1% of writes. In an opening, the leader ordered the split after 0.85 s, most of it reporting, measuring and planning.

## The design

[Placement](../docs/internals/placement.md#delay) has the rules. These are the reasons.

| Rule | Why |
| --- | --- |
| Delay says that something must go, and CPU says how much and where to | A delay can't be divided among groups, or added to a taker's |
| CPU is turned into a delay, as of a queue, and held against the same kind of bar | The probe showed only 4.6 ms on cores that were 96% full, and a node of 0.5.0 reports none. It also makes the levelling rule needless: twice the delay of a region at 60% is a node at 75%, and at 80% it is 89% |
| The bar is relative, even when the median is over the target | On borrowed machines the median can be over 10 ms for minutes. The first plan, to move nothing then, would have left the hottest group on one node |
| A slow machine's groups go only to nodes that stay under 10 ms | Emptying it takes cores from the region. This is what keeps a slow region still |
| Patience grows with what has been shed | We don't know how slowness wanders on other people's machines. This bounds the moves whatever it does |
| Only the wait for cores empties a node | The mean wait for processes is mostly one tenant's |
| Nodes say which processors they run on | Four nodes on one busy machine differ twofold by chance |
| Owners learn of lagging scribes with their grants | The map stays as it is, and all owners still choose alike |

It deleted the levelling rule, the discount for a group that has just come, the rule that a node's largest group stays, the exemption of a sale in progress and the test of whether a crowd has levelled.
**It is not the simpler controller that was proposed.** Placement had 62 constants, and has 63. Surges stayed, since only entries can say how large a crowd is, and so did the rule for a failover's backlog, which we did not try without.

## A region of 100 uneven machines

`slow_machines::` plays 600 tenants and 10,000 functions, by Zipf 0.99, against the leader's core. Hosts take 14% on average and up to 60%, and a machine's loss correlates at 0.7 with its loss 50 s later.
*Gusts* add a loss that lasts a second or two, with a spread of 0.3 or 0.8 in its logarithm. A dear move holds calls for 0.6 s, and for longer off a slow node. A cheap one holds them for 0.24 s. Either costs the taker 90 ms for each function.
The delay for a given load and loss, and the share of requests that it makes late, are our own fits to a few readings. Handlers' avoiding slow nodes is left out. So compare the columns, and don't read them as forecasts.

Cells are the percentage of requests that wait over 100 ms, moves included, in 150 s and for two seeds. The later columns are of "Let a second slow machine shed to nodes that have just taken groups".

| Gusts | Requests/s a node | By CPU, dear moves | By delay, dear | By delay, cheap | Groups moved a minute: by CPU; by delay |
| --- | --- | --- | --- | --- | --- |
| 0.3 | 350 | 1.4; 2.3 | 0.7; 1.2 | 0.7; 1.1 | 1; 47–52 |
| | 500 | 3.1; 5.7 | 1.7; 2.8 | 1.5; 2.6 | 4; 62–78 |
| | 700 | 10.6; 14.8 | 7.9; 13.8 | 6.7; 12.8 | 10–12; 68–73 |
| 0.8 | 350 | 2.8; 3.9 | 2.5; 3.8 | 2.2; 3.5 | 0–1; 77–89 |
| | 500 | 7.1; 10.4 | 6.0; 8.6 | 5.2; 8.3 | 2–7; 116–126 |
| | 700 | 16.2; 22.0 | 15.6; **22.5** | 14.2; 21.3 | 8–10; 74–79 |

So it halves the late requests where slowness lasts and the region has room. It gains little against gusts, or in a full region, and with dear moves one of the twelve is worse. It starts 800 to 2,400 processes a minute, where going by CPU started 10 to 700.

### What each change gained

These are with dear moves, and give the first seed's late share. They were steps in one tuning, so each is beside the step before it. None of the losers was committed.

| Change | Case | Before; after |
| --- | --- | --- |
| Rank takers by their delay while they start the processes, and let debt grow four times as fast | 0.3, 350, with an earlier and milder fit | 0.53; 0.25. **Before it the new controller was worse than the old, at 0.26:** nine tenths of the waiting was on takers that had been given two groups at once |
| Patience doubles at 5% of the shards, not 10% | 0.8, 700 | 18.3; 15.9. At 0.3 and 350 it cost 0.04 |
| Takers of a slow machine's groups stay under 10 ms, and the target is at 70% busy, not 75% | 0.8, 700 | 15.9; 13.4 |
| Remember slowness, and not the whole delay | 0.8, 700 | 13.4; 15.3. We kept it, since otherwise a node that had just been relieved of a crowd was taken for a slow machine, and emptied |
| Takers need half of the donor's delay, not two thirds | All | Nothing |

## An opening

In the simulation of 100 nodes, the crowd comes in 1 s. Cells are the seconds until every request is answered, and then the nodes, over three seeds. A dear move takes 2.4 s more. Heirs' cold starts are left out, and the delay shows 0.1 s late.

| Requests/s | Before | With word of the queue | Before, dear moves | With it, dear moves |
| --- | --- | --- | --- | --- |
| 2,500 | 1.7–1.95; 14–15 | 1.3; 18 (one seed) | 4.15–4.35 | 3.7 (one seed) |
| 10,000 | 1.3–1.4; 50–56 | 0.7–0.75; 45–46 | 3.7–3.85 | 3.1 (one seed) |
| 40,000 | 1.1–1.2; 75–95 | 0.55–0.65; 74–95 (nine seeds) | 3.45–3.55 | 3.0 (one seed) |

At 10,000 the heirs have their shards after 0.75 to 0.8 s, **which misses the aim of 0.7 before any process has started.** The owner is full at 0.2 s, its delay shows at 0.35, the order is at 0.45, and the move takes 0.3 on a store of 20 ms.
Those figures are from before shards left at once, which took 0.05 s off them. A crowd of 60,000 is now answered in about 0.55 s on most seeds, but some still need a second step, so that bug stays open.

**Asking early, by itself, was far worse.** The first step then went by a crowd that had hardly begun, and 40,000 a second took 7.5 s or more. It needed these too:

| Cause | Change |
| --- | --- |
| An entry's rate was averaged over the calm second before the crowd | It is timed from the crowd's first request. An entry reports after 6 requests, not 17, and again within 100 ms if that is outgrown |
| A crowd that fills a node in 0.2 s will be more than twice its present size | One that makes a queue within 0.3 s is taken to rise four times as much. With 3.5, most seeds gave 40,000 a second only 76 nodes, and an older test asks for 80 |
| A report of 100 ms had counted 17 calls. Their shards got all the need, and the rest of the group stayed | Weights are drawn toward the even by how few outputs were counted |

The price is that a crowd which comes all at once, and grows no further, looks the same at first, and gets up to 2.5 times the nodes that it did.

## Twelve real nodes

The nodes had two cores each, on an idle machine, and 600 shops had 2,400 requests a second. A real-time thread took 70% of two nodes' cores for 35 s, and then of two others'. Cells are write p99 in ms, and each row is one run. No answer was wrong, and nobody gave up.

| Build | First 5 s | The next 30 | Second spell: first 5 s | The next 30 |
| --- | --- | --- | --- | --- |
| Handlers avoid slow nodes, and objects stay | 120 | 97 | 991 | 266 |
| "Move shards off the nodes on which work waits", with dear moves | 1,229 | 41 | 1,311 | 209 |
| The same | 1,130 | 30 | 1,262 | 283 |
| "Let a second slow machine shed to nodes that have just taken groups", with cheap moves | 1,737 | 41 | 5,308 | 2,097 |

The first orders came 0.6 s after the theft. With dear moves, emptying a node stalls its callers for over a second, which staying had not. In the second spell one node [found no taker](bugs/no-taker-was-free.md) for 8 to 10 s.

The last row is worse, and its cause is unknown. Both slow nodes were ordered to shed in each spell. The host held the machine's cores back for 67 s in all during that run of 165 s.

## 24 borrowed machines

Hosts took 15%. It was one run of each build, which differ in all of this release's work on moves and overload too. Write p99 went from 508 to 389 ms at 250 requests a second for each node, and from 6,816 to 1,573 at 500. Slow machines still had three quarters of the slowest writes' time.
We laid each node's delay beside its moves, second by second:

| Seen | Change |
| --- | --- |
| Slow nodes were emptied after 4 to 6 s as a rule, and their heirs then took 1.6 s to warm up | None. The wait is mostly patience, at 41 groups a minute among 144 |
| While the region warmed up, two waited 16 s or more. We suppose that their starts excused them, and each excuse cleared their debt. Healthy nodes showed no delay from as many starts | Starts excuse a node at a quarter of its cores, not a tenth, and the debt is kept |
| When all the load doubled at once, every node had a queue. About ten shed parts of groups within 3 s, partly onto each other | A node on which work waits over 20 ms takes no part of a crowd |

Neither change has run on real machines.

## What is left

- An emptied node still has its entry and handlers, and objects that stay behind a move.
- A taker starts all of a group's functions, and the move waits for that. We have not tried starting only the busy ones.
- Half a region's worth of slow machines can't be avoided, since their cores are needed.

## How it could break a promise

| Promise | Risk | What holds it |
| --- | --- | --- |
| The seven invariants | None. Placement only proposes, and each move is an ordinary recall | |
| A settled scribe's logs go only when nobody uses them | The list of lagging nodes changes an owner's advice between two maps | It only reorders the nodes of the newest map that the owner has, and any choice of scribes is safe |
| Pending work finishes | More moves | A move for slowness is not urgent, so it waits for that work as any other does |
| One tenant can't hurt another | It keeps its own process full, so that the node is emptied | Only the wait for cores moves other groups. A full process moves its own group's shards |
| A roll | A node of 0.5.0 reports no delay, and its leader ignores the new fields | Such a node is judged by the delay that its CPU foretells |
