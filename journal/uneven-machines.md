# Uneven machines

## The questions, written before the runs

[The run at full size](the-full-size-table.md) had three times the processes that its functions need, moved 1,300 shards a second, and kept its tail. No other build ran on its machines.
One machine can't say why: a thread that stands in for a host is steady, and takes no time to wake an idle core.

1. On one set of 24 machines, in turn, is today's build slower than 6313473?
2. Which of the rules that avoid slow machines pay there, each by itself: favours, racing an offer, withdrawing, and emptying a slow node?
3. What does an object wait for when its opening is slow?

24 nodes are the fewest that have scribes, several slow machines at once, and room to avoid them.

A second fleet, of 14 nodes, asks what an opening's crowd waits for after its split has been ordered. It takes that many to serve a crowd that swamps one owner several times over.

A third, of 24 again, asks whether the changes below hold on machines that they were not tuned on, in three runs of each build in turn, and whether a node should lag in a slow region too.

Last, one idle machine of 32 cores asks whether twelve nodes now keep write p99 within 100 ms while a thread takes 70% of two of them.

## The runs

Nodes had 4 cores, 6 tenants and 100 shops each, drawn by Zipf 0.99. One MinIO held the logs in memory, and there were three clients. A round trip is 2 ms, through tunnels on the machines' own cores.
The load was 250 requests a second a node, and then jumped to 500. No answer was wrong. The three fleets cost 103 core-hours.

**Hosts' greed changed from run to run by about as much as the builds differ,** so each row gives it. The first run of all is left out: its store was on a machine that lost two thirds of its time, and a put took 58 ms.
The store and the clients then went on machines that had lost least, though some of those were robbed later.

### Which rules pay

Each row is one run, of a build with temporary switches that was not kept. Cells are at 250, and from 10 s after the jump. A request's CPU is the whole machine's, of which about 1.4 ms are not the product's.

| Rules | Hosts took, % | Write p50; p99 at 250, ms | At 500 | Processes a node, at the end | Starts a second, at 250 | Shards moved a second | CPU ms a request, at 500 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6313473 | 16; 11 | 46; 688 | 57; 762 | 250 | 8 | 58; 10 | 4.66 |
| None that avoids slow machines | 13; 8 | 36; 315 | 60; 532 | 263 | 0.2 | 0; 10 | 5.01 |
| Only emptying slow nodes | 16; 11 | 42; 397 | 98; 1,311 | 370 | 33 | 250; 172 | 5.26 |
| **Only routing by delay** | 10; 9 | **32; 121** | **63; 252** | 343 | 13 | 0; 20 | 5.06 |
| Both, as in 37d2e7cc | 15; 12 | 43; 182 | 110; 467 | 433 | 59 | 218; 22 | 5.40 |
| Both, with a bar of 20 ms, two starts at a time on heirs, and no starts as favours | 12; 12 | 43; 190 | 89; 365 | 292 | 11 | 83; 97 | 5.09 |

**Routing by delay pays, and emptying slow nodes cost more than it gained.** So 37d2e7cc had the better tail, and twice the typical write of 6313473 at 500. With those rules off a request also cost 7% more CPU.

- **Emptying fills the others.** A quarter of the nodes or more soon owned nothing, and the rest were 75 to 84% busy, where they had been 55 to 76.
- **The slow openings are on the donor.** We had guessed at heirs' cold starts. But a slow node gave up six or eight groups at once, and had no cores for their objects' leaving. Calls waited there for up to 1.9 s, where the slowest had taken 0.15 to 0.4 s before.
- **A robbed node that has been emptied looks roomy,** and was given parts of the hottest groups.
- **A doubling of all load passed for eight sudden crowds.** Each was taken to grow threefold again. The splits that followed kept write p99 over 2 s for nine seconds.
- **`/ready` flapped:** 24 nodes went out 105 times in 75 s. A node came back whenever the region's median touched 10 ms, and went out again at its next look, since the 2 s had been counted from its delay and not from its lag.

### What a robbed machine is

The median wait for a core, in ms, over 2 s, in three of those runs. *Full* is the time that a machine worked, plus the time that its host took.

| The host's share of the time asked for | 50 to 60% full | 60 to 70 | 70 to 80 | 80 to 90 | Over 90 |
| --- | --- | --- | --- | --- | --- |
| Under 20% | 3 | 4 | 7 | 13 | 45 |
| 20 to 40 | 5 | 7 | 9 | 22 | 91 |
| 40 to 60 | 9 | 10 | 15 | 29 | 66 |
| Over 60 | 19 | 18 | 25 | 36 | 73 |

So it is mostly a *smaller* machine, and less load does help it. [The controller](the-controller.md) had taken its delay for something that no load explains, and so emptied it.
The share correlates at 0.92 with itself 2 s later, 0.73 after 10 s, and 0.35 after 30. That model had 0.7 after 50 s, so it overrated what a move buys.

### Forwarding is not the trouble

One run at 350 a node, with no rule for slow machines, changed these as it went.

| | Forwarded | Processes a node | CPU ms a request | Write p50, ms |
| --- | --- | --- | --- | --- |
| As it is, in three spells of 5 s | 61% | 257 | 5.33; 5.31; 5.34 | 46; 39; 45 |
| With 95% of offers left out, in the spells before those | 61% | 257 | 5.13; 5.12; 5.02 | 43; 43; 37 |
| A function earns a process at 1 request a second, not 10 | 39% | 326 | 5.58 | 46 |
| At 0.25 | 33% | 405 | 5.57 | 37, with hosts taking less |

The offer takes 3 ms of the typical write and 4 to 6% of the CPU. It [keeps a promise](where-a-handler-runs.md#the-offer-stays), so it stays. More handlers at the entry gain nothing: the call crosses the network in place of the request, and each process is colder.
230 to 260 processes a node are needed. Routing by delay added about 80 in these runs, and emptying about 100.

## The changes

| Commit | What it does | Seen by itself |
| --- | --- | --- |
| "Size a node by the share of its time that its host takes" | A robbed node is small, so it sheds by its load and takes little | Only in the leader's model: going by CPU alone made 1.5% of requests late, where [the first version](the-controller.md#a-region-of-100-uneven-machines) had 3.1. The next two are in that figure |
| "Move shards for a wait only once it is well over the bar" | 10 to 20 ms is left to routing | Not by itself |
| "Shed a quarter of a node's load at a time" | The busiest group goes first, and the rest only if the wait lasts | Seconds with a shed had write p99 of 110 to 380 ms, against 210 to 950. The first step, of the hottest group on a swamped node, still had 1,400 |
| "Take no doubling of a group's load for the start of a sudden crowd" | | Not by itself |
| "Have a node go out only for a lag at every look, and stay out" | | 15 to 19 withdrawals in a run, against 24 to 61 |
| "Release shards as soon as their heirs say that they are warm" | It deletes a sleep of up to 1.5 s, which was most of the 1.6 s that we had put down to warming | Order to first answer: 0.3 to 0.5 s, in one run. At full size it was 2.3 |
| "Have an heir of a small part start only the busy classes" | | The first 5 s of an opening had 141, 197 and 451 starts, against 335 to 355. Its latency didn't change |

As measured, that last one started a class if its open objects, times the heir's part of 256 shards, came to two. That undercounts on an owner that has only a part itself, and leaves a single hot object's class cold.
It now starts the classes that have an open object in those very shards, which we have not measured.

All but the last were tried on the first fleet, with three more of its robbed machines among the nodes. Each row is one run.

| Build | Hosts took, % | At 250 | The 10 s after the jump | At 500 |
| --- | --- | --- | --- | --- |
| 37d2e7cc | 14; 12 | 47; 170 | 438; 9,699 | 178; 5,046, and 2,005 gave up |
| The changes, but a slow node sheds all at once | 13; 9 | 36; 199 | 111; 836 | 83; 307 |
| No shedding for a wait at all, nor the new sizes | 15; 14 | 42; 303 | 188; 4,653 | 102; 868 |
| One group at a time, four times the patience, and lags in a slow region too | 12; 16 | 34; 150 | 128; 549 | 137; 729 |

Never shedding lost when the hottest shop was on a robbed machine: it had nearly all of the slowest writes. More patience left that shop there for 3 s longer, so we kept the old. We guess that lags in a slow region help, but didn't get to try them alone, and they are not in.

## On other machines

These hosts took about half as much. The builds took turns, the new one first. Each run also had an opening of 4,000 a second over 24 seat maps, between the two rates.

| | 37d2e7cc | With the changes |
| --- | --- | --- |
| At 250: hosts took, % | 6.7; 6.8; 3.7 | 7.1; 8.6; 7.7 |
| Write p50, ms | 31; 30; 25 | 31; 32; 33 |
| Write p99 | **122; 90; 87** | **93; 141; 116** |
| Shards moved a second | 44; 146; 132 | 29; 59; 15 |
| The opening's first three seconds: write p99 | 991, 631, 129; 1,196, 533, 143; 639, 373, 240 | 1,049, 565, 152; 1,360, 639, 356; 746, 178, 113 |
| The 10 s after the jump: write p99 | 1,098; 1,737; 1,376 | 422; 1,458; 532 |
| At 500: hosts took, % | 6.4; 10.3; 5.7 | 5.0; 8.1; 4.9 |
| Write p50 | 68; 97; 53 | 50; 71; 54 |
| Write p99 | **256; 655; 410** | **188; 231; 197** |
| Shards moved a second | 198; 116; 113 | 0; 13; 6 |
| Processes a node, at the end | 394; 422; 413 | 356; 386; 359 |

**At 500 the tail is about half, and at 250 it is no better, or worse.** In both, the build that lost had the greedier hosts. With room to spare and few slow machines, emptying them at once may well be right.
We chose for the rate that the job has, and for the fleet that collapsed. **The targets, 22 and 100 ms at 500, are missed by a factor of two to three.** Nothing here has run on more than 24 nodes.

The new build's last run, at 500:

| Phase, mean ms | The typical write | The slowest 1% | The limit |
| --- | --- | --- | --- |
| Client to entry | 4.4 | 13 | 1.9 |
| Finding a node for the handler, and going there | 8.3 | 26 | |
| Handler: queued and running | 6.7 | 16 | 1.0 |
| To the owner and back | 2.3 | 27 | 1.9 |
| Opening the object, and waiting for its turn | 0.4 | 45 | |
| Objects: queued and running | 11.9 | 103 | 1.0 |
| To the scribe and back, and other waits at the gate | 5.1 | 18 | |
| The put, with its checks | 14.6 | 23 | 7.7 |
| **In all** | **54** | **272** | **13.5** |

The mean node computed for 2.6 cores, lost 0.2 and had 1.2 idle. Slower machines had 55% of the slowest writes' time.

## Twelve nodes on one machine

This is [the controller's rig](the-controller.md#twelve-real-nodes): two spells of 35 s, each with 70% of two nodes' cores taken. Cells are write p99 in ms, and each row is one run.

| Machine | Build | Its host took, s | Calm | First spell: 5 s; the next 30 | Second spell | Gave up |
| --- | --- | --- | --- | --- | --- | --- |
| One | 2a06379a, with the changes | 226 | 352 | Over 1% gave up | The same | 17,640 |
| | | 164 | 324 | The same | The same | 17,807 |
| | | 15 | 61 | 1,819; 348 | Over 1% gave up | 5,263 |
| Another | 37d2e7cc | 50 | 63 | 2,064; 41 | 3,604; 389 | 0 |
| | 2a06379a | 42 | 26 | 348; 49 | 647; 105 | 0 |

In the one pair the new build is better but for one cell, and still misses 100 ms. **On the first machine it collapsed three times.** No other build ran there.
In the third of those runs a step came only every 6 to 8 s, and nodes that nobody robbed were shedding too.

### Why it collapsed

We had suspected shedding in steps. Eight nodes of one core collapsed in the same way when other work slowed their machine, with a leader that logged every debt.

**The robbed node had no taker.** Its wait rose to 4.5 s, and for 17 s nothing left it. A node counts at most 35% of its cores as taken by other programs, and this thief is a program, not a host.
So it looked 40% busy, and was taken for a slow machine with little to do. Such a machine's groups go only to nodes that stay under 70%, and the others were at 60 to 95, with its handlers and the retries.
They then shed for their own load, as in that third run. We infer that the first machine was slow enough for the same. We didn't get it back.

"Move nothing round a full region, and relieve a swamped node in a busy one" counts a node as overloaded when it waits five times the bar. Its takers may then go up to the bar, and to 85% at most.
**That removes one cause, and not the collapse.** Above 85% there is still no taker. And a node with 0.3 cores is near its limit from the 178 requests a second that enter there, since the rig's client ignores `/ready`.

These ran in one build with switches, which was not kept. The busiest of eight nodes lost 70% of its core for 30 s, and then the next did, at 1,424 requests a second. Three runs shared a machine in each round.
Cells are write p99 in ms from 5 s into each spell, or the requests that gave up.

| | The others were 78 to 84% busy before | 51 to 57% | 50 to 53% |
| --- | --- | --- | --- |
| As it was | 7,930 gave up | 6,750; 1,212 | |
| **A swamped node is overloaded** | 6,034 gave up | 1,008; 1,032 | |
| That, and later steps shed half | 7,225 gave up | | 9,217 gave up |
| That, and the second step sheds all | | 521 gave up | 1,120 gave up |
| Half, and a node at four times the median lags in a slow region too | | | 7,537; 9,961, and 28 gave up |

One run a cell proves little, and which shops the robbed node has differs between runs. Twelve nodes of 2 cores, with spells of 30 s, had these. Nobody gave up.

| Later steps shed | Requests a second | The host took, s | Calm | First spell: 5 s; the next 25 | Second spell |
| --- | --- | --- | --- | --- | --- |
| A quarter, as it was | 3,812 | 1 | 31 | 672; 72 | 2,916; 135 |
| Half | 3,812 | 1 | 30 | 803; 74 | 1,212; 365 |
| Half | 2,400 | 167 | 29 | 737; 164 | 3,277; 623 |
| All the rest | 2,400 | 1 | 19 | 180; 119 | 3,146; 520 |

**Larger steps lost.** They empty the node sooner: with all the rest, p99 was 28 to 35 ms from the tenth second. But the step's own stall then falls after the fifth. In the leader's model of 100 machines they also lost most of the gain over going by CPU.
So the steps stay a quarter. What misses 100 ms is the cost of leaving a node that has no cores, and none of these steps removed that. The case itself has not run on the final code.

## A full region

[One event](one-event.md#a-full-region-went-on-splitting) showed it first. Then 100 machines at 500 requests a second each, whose median wait for a core was 74 ms, had 276 splits in 60 s. Their takers waited 23 to 279 ms on average over that minute, and the median one 66.

| Cause | Change |
| --- | --- |
| A taker of a crowd had to wait under 20 ms in its last report, and the fullest node has such moments. A split that followed from a debt had only the relative bar | Every split's takers must also be under 20 ms on average, over about 10 s. An announced sale is exempt until it opens |
| A surge lasts while a third of the requests go unanswered, and a group could take a step every 2 s of it | Each step waits as long as all before it took, unless the crowd has grown by half. So 80 s have 7 steps, not 40 |

With these and the other changes here, one run on those machines had 70 splits in that minute. [Its figures](old-and-new-on-one-fleet.md) don't tell the changes apart.

We also tried 10 ms for the takers of a group that is split already. In the leader's model of one group on 30 nodes that left the busiest asked for 101 and 120% of its cores, where the old rule had 85 and 96. One limit is simpler too.
That model never thrashed as the fleets did: it moved 24 to 69 shards in 80 s by the old rules, since its delays hardly waver.

## A hot shop's process

By the code, the pool sees a process as behind only at about 4,000 calls a second, whatever they cost. A hot shop does get more processes, but only for having 1,000 instances in each. The first, which has the seat maps, was then refilled with carts whenever one slept.
"Give no new objects to a process that is over half busy" goes by measured CPU. [The earlier loss](busy-processes.md) of such a rule was from two puts for a write, and objects of one node now share one.

One shop with 20 seat maps ran on one node of 4 cores, for 12 measured seconds at each rate. Four runs shared a machine at a time.

| New objects go elsewhere at | Write p99 at 1,823 a second, ms | The first process, % of a core | At 2,671 | The first process |
| --- | --- | --- | --- | --- |
| The estimate alone | 356; 385; 62 | 48 to 49 | 79; 68; 100 | 60 to 63 |
| **50% of a core** | 52; 39; 44 | 46 to 47 | 83; 87; 118 | 55 to 56 |
| 70% | 44; 130 | 49 to 50 | 99; 74 | 62 to 63 |

It seems to end the stalls at the lower rate, and is no better, or worse, on a node that is near full. The CPU for a request didn't change. It has no test of its own.

The gain is small because seat maps are most of that process's work, and they stay. Only a split moves them, and its taker had to stay under 70%, as if the donor were a slow machine. A full process now counts as an overload. We did not measure that by itself.
On 100 machines at 250 a second, the worst place in the slowest writes was one node's part of a shop that was split already, at 730 requests a second.

## What stands in the way

1. **CPU.** At 5 ms a request a node is 70% full, and every step waits. The same machines give 31 and about 100 ms at half the rate.
2. **A hot shop's one process for objects.** In one run it had most of the slowest writes for 25 s, on a node with idle cores, and neither got a second process nor was split. The pool reckons 0.25 ms for a call, which we guess is a third of its cost here. It now [gets no new objects](#a-hot-shops-process), but those that it has don't change process.
3. **Leaving costs the donor.** A call to a straggler waits behind the departures of objects that nobody is calling.
4. **An opening** met 1 s in two of five runs of the changes, two of them on 14 nodes. Its crowd waits at the first owner: for its turn, and then for the object to leave. Credit was a small part, so the 5.6 s of the full size is not explained.

## Tests that are weaker

They state the policy, and the policy changed.

| Test | Was | Is |
| --- | --- | --- |
| An owner at 35 ms has shed, in the simulation | Within 2 s | Within 2.5, and one at 18 ms stays |
| Two machines that lose 70%, in the leader's model | Empty in 2 to 6 s, and given nothing later | The late requests fall by a third in 5 s, and they are empty in 60. One that has recovered may take groups |
| A slow machine whose takers rest | Empty in 4 or 5 s | It has begun in 8 |
| By delay against by CPU alone | Under 0.9 of the late requests, and 150 moves a minute | Under 0.95, since CPU alone now sees the host, and 75 |

So the aim that a slow node sheds *all* its objects within 2 s is given up. No test on a real cluster covers an heir's starting only the busy classes, or its fallback for an heir of 0.5.0.

## How it could break a promise

| Promise | Risk | What holds it |
| --- | --- | --- |
| The seven invariants | None. Only when shards move, and which processes start first, has changed | |
| A move's stall | A quiet class is cold on the heir of a small part | Its first call waits for one start |
| A roll | An heir of 0.5.0 doesn't know the list of classes | It is asked for the whole group, as before. An owner of 0.5.0 asks for that too, but not in an urgent move |
| An opening is met within seconds | Its takers have lately waited over 20 ms, or its surge has had many steps | A crowd that grows by half waits for no earlier step, and a node's debt still relieves it. In a region that has just been full, a split waits until the averages have fallen, which can take over 10 s |
| Tenants' shares | A busy process brings another | Only while a core is spare and half of the memory budget is free, as for any process that is behind |
| Too many nodes never withdraw | A node now stays out when its region turns slow | For 10 s at most, and the ring still keeps it to a quarter |
