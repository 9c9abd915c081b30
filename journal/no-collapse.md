# No collapse

## The problem

The aim is that a region at twice its capacity, with clients that retry, serves 90% of its peak, and is well 5 s after the load falls. [The door by delay](the-signal-of-delay.md#the-door) served 75 to 81%.
On three nodes it had also [collapsed twice](where-the-time-goes.md#three-nodes-beside-6313473) where 6313473 had not, so we suspected that commit.

## The trace

An idle virtual machine of 32 cores ran release builds, MinIO in memory, 25 shops a core by Zipf 0.99, and six tenants a node. The load took two steps of 7 s toward the peak, went to about twice that for 20 s, and fell for 15.
Clients wait 2 s for an attempt, obey `Retry-After`, and give up after 15 s. The clusters of three nodes ran in pairs, on halves of the machine, and then changed sides. No answer was wrong.

| Nodes; requests a second | Build | The best step, answers a second | In the spell, from its fifth second | The node's µs an answer: at 4,600 or 6,000; in the spell | From 5 s after the fall: write p50, ms; gave up |
| --- | --- | --- | --- | --- | --- |
| 3 of 4 cores; 3,300, 4,600, 5,600, 11,000 | 6313473 | 4,573 | 3,789, or 83% | 757; 1,210 | 1,737; 5,993 |
| | | 4,798 | 3,681, or 77% | 838; 1,358 | 1,688; 5,967 |
| | 081535b5 | 4,483 | 3,658, or 82% | 805; 1,163 | 5,571; 1,879 |
| | | 4,639 | 3,370, or 73% | 838; 1,574 | 1,819; 6,248 |
| 12 of 2 cores; 4,000, 6,000, 7,500, 15,000 | 6313473 | 7,756 | 8,434 | 1,091; 1,234 | 41; 480 |
| | 081535b5 | 7,506 | 8,293 | 1,106; 1,260 | 92; 526 |
| The same, with half of two nodes' cores taken | 081535b5 | 7,233 | 7,454 | 1,163; 1,126 | 1,130; 1,336 |

**The door by delay is no regression.** Both builds hold at 4,600, give up thousands of requests at 5,600, and are still overloaded 15 s after the fall. 4,600 is this cluster's capacity, so a busy host decides
which run tips over. Twelve nodes answered up to 9,500 a second once all were full, but some requests gave up at 7,500. No start was refused, and a node gained at most 26 processes from the first step to the end, so [overflow](where-a-handler-runs.md) is bounded.

| Where the CPU went | Evidence |
| --- | --- |
| **Refusals, and above all their number.** The node's part of an answer rose by 45 to 90% on three nodes | A profile of the node is flat: allocation, 5%, is its top line. On one core a refusal costs about 70 µs, and [more on larger nodes](#measured). There were two or three for each request too many, since `Retry-After` was 1 to 10 s |
| The same crowd after the fall | Those of the last 15 s come back to a cluster with a quarter to spare |
| Requests that were forwarded only to be refused | Twelve nodes forwarded 6,450 a second, where their answers explain about 3,700. The throttle goes by what one entry sees of one function, which in a large region is almost nothing |
| A log entry for each refusal | 15,276 were saved a second. The cap of 100 is for each tenant on each node |
| The load tool | It ran out of descriptors, took that for a node that refuses connections, and sent that node nothing. That was the "million attempts" of the earlier runs |

The limit on turns works: about 70 and 46 requests were inside a node, where it allows 96 and 48.

## The design

| Change | Why |
| --- | --- |
| While a node is *pressed*, `Retry-After` grows with the square of the time | It is as short as before for the 4 s of a failover or an opening, and 30 s after 11. A node is pressed if its delay is high and it refuses a quarter as many requests as it answers |
| The node that would run a request works that time out, and the entry obeys it | Only the home sees a function's whole crowd |
| A home refuses at the offer, if two of that kind are already waiting | The request is then never sent. Two waiters keep the turns in use |
| Ten refusals a second are logged, and the rest counted | They are all alike |

**A node can't tell a returning client from a new one.** So it is well soon after the fall only because those who were told 16 to 30 s have left, or come back spread out.
Some who would have been served in the 15 s after it now give up. Clients with endless patience leave a backlog that no door can hide: 20 s at twice the capacity is over a minute's work for a spare quarter.

### Options

| Option | Verdict |
| --- | --- |
| Book each refused client a time, at a quarter of the rate served | On paper. It is the right queue for a lasting overload, but in an outage nothing is served, so it sends everyone away for 30 s just before there is room |
| Serve new requests before returning ones | [Tried before](admission.md#popular-reads-all-looked-like-returners). Nothing marks one that returns by another node |
| Refuse before the request is parsed in full | Not built. We guess from the flat profile that it would save a third of a refusal's cost |
| Tell entries a level of priority, as WeChat's DAGOR does | On paper. It would save the offer too, but one level for a node can't keep tenants' even shares |
| A lane at the door for each kind of request ("Keep a pressed node's crowd away, refuse at the offer, and park what only waits") | Built, and replaced. See below |

### A lane for each kind served writes first

A hold must not starve behind a swamped object's reads, and both may begin `/api`. With even shares for kinds, a shop's two kinds of write were served almost whole, and each costs about three reads.
Two nodes of one core ran development builds on a busy machine, at 900 and then 1,800 requests a second. Each row is one run.

| Build | Answers a second: at 900; in the spell | Writes saved in the spell | From 5 s after the fall: write p50, ms; gave up |
| --- | --- | --- | --- |
| Before | 851; 672 | 146 | 160; 344 |
| A lane for each kind | 899; 604 | 188 | 12; 0 |
| **Kinds in proportion, and a rare one first** | 884; 878 | 160 | 12; 0 |

An earlier pair at 1,600 gave 896 before and 657 with the lanes, so the first row's sag is not always there on one core. A seller might prefer the second row. But which requests matter is not the door's to guess,
and a buyer who can't read the map holds no seat. So a kind goes ahead only while it asks for under a sixteenth of what is served.

## Measured

The same rig, on another idle machine, with d8aab312 and a switch for each of two changes. Three nodes took 3,300, 4,300, 4,800 and 9,600 requests a second, and twelve took 5,000, 7,500, 8,500 and 17,000. The load fell for 12 s.
Each row is one run, and the first two pairs ran side by side. No answer was wrong, but the audit of the fifth ran out of its 2 s.

| Nodes | Build | The best step | In the spell, from its fifth second | Refusals a second | Forwarded | From 5 s after the fall: write p50; p99, ms; gave up |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 6313473 | 4,278 | 3,310, or 77% | 17,578 | 862 | 2,916; over 15,000; 4,770 |
| | New | 4,117 | 3,129, or 76% | 12,767 | 443 | **79; 438; 45** |
| 3 | New, never pressed | 4,815 | 3,691, or 77% | 19,337 | 295 | 1,671; over 15,000; 2,956 |
| | New | 4,765 | 3,914, or 82% | 13,276 | 541 | **44; 287; 2** |
| 12 | New | 7,820 | 5,711, or 73% | 21,924 | **2,561** | 42; 688; 0 |
| | New, with no refusal at the offer | 8,398 | 6,395, or 76% | 23,104 | 7,350 | 19; 549; 0 |

**The cluster is now well soon after the fall, and the aim of 90% is missed.** Before the spell, those runs' write p99 was 199 and 369 ms on three nodes, and 41 and 1,966 on twelve.

- The longer waits are the whole of the recovery. They cut refusals by a third, and gain about five points of the peak.
- Refusing at the offer cuts forwarding by two thirds, and **shows no gain in answers**. Its run had a busy host, which kept the cores waiting for 24 s against 2, and 13 moves against 2. We keep it for large regions, where nearly every request is forwarded, and have not measured it there.
- What stands in the way is a refusal's cost. Taking the node's µs an answer from the best step, the rest of its CPU is about 140 µs a refusal on three nodes, and 185 to 220 on twelve. There are still three or four for each answer. Handlers and objects also cost 5 to 20% more.

We guess that the dear part is holding each refusal for 0.5 s, which keeps thousands of connections open and leaves its memory cold. The next thing to try is refusing at once on a pressed node,
up to four refusals for each answer, so that clients who ignore `Retry-After` can't take more. That has not been run.

Below the peak the CPU is about the same, though 2 and 7% more at 4,600. Two pairs of three nodes ran side by side, with two cores for MinIO:

| Build | CPU µs a request at 3,300 | At 4,600 | Write p99 at 3,300, ms | At 4,600 | Gave up |
| --- | --- | --- | --- | --- | --- |
| 6313473 | 2,779; 2,558 | 2,385; 2,431 | 197; 156 | 401; 287 | 0 |
| d8aab312 | 2,781; 2,575 | 2,548; 2,476 | 166; 137 | 1,032; 332 | 0 |

## Waiting costs no place

6,144 event streams filled a tenant's 2,048 places on three nodes, and shut out the write that would have released them.

The limit can't just go. It is what keeps a crowd out of a process that is computing on a node with idle cores. So a request is *parked* only on evidence: it has lasted about half a second, and its function's
processes [answer probes](the-signal-of-delay.md#processes) promptly, so nothing in them is queued. No header or content type is looked at. A burst of polls that does slow the process stops the parking, and waits at the door.

A tenant may park 16 times its limit. Past that, only the kinds that hold the waiters are refused. Those on their way in are counted, or they would find no room to park and fill the ordinary limit.
A parked request's time is not taken as its lane's quickest, which had a 20 s poll keep its turn for 80 s on a full node.

The cost is in a failover: calls that are held look like polls, so more than 2,048 of one tenant's may now be inside a node when its objects return. Calls on service bindings have a limit of their own.

## How it could break a promise

| Promise | Risk | What holds it |
| --- | --- | --- |
| A 503 has not run; at most once | A refusal at the offer | An offer runs nothing, and the request was never sent |
| A roll from 6313473 | An older entry misreads that refusal | It is given only to an offer that names its route. An older home ignores the route, and refuses later |
| A burst is served whole | The offer refuses it | Only a tenant that is already losing waiters is turned away |
| A stall of at most 15 s | Clients are sent away for 30 s | New requests still reach the objects. But a restart that leaves cores full for over 8 s now costs impatient clients their request |
| One tenant can't fill a node | 32,768 parked requests | Their processes come out of the memory budget, and their connections out of the tenant's share |

No stored file, gate or lease is touched.
