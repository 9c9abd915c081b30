# The last check after 0.5.0

## The problem

Stragglers, followers, history, broadcasts, Workers Cache and the moves off slow nodes had each been tested alone. A model tester, which wrote none of the code, ran them together under faults, and checked what clients saw against the manual.
**It found no lost write, no lost message and no stale read. It found two ways for a drain to lose payments. One is fixed, and one is open.**

## The list

The list of promises for 2a23c7f had 340 rows. From the manual's changes since, 42 were reworded and 37 added. Rows that rest on the internals were not all read again. These promises are weaker than they were:

| Was | Is |
| --- | --- |
| Any or all nodes may be lost with their disks | With followers, which are off by default, a node and one other |
| An object depends on one node | A straggler depends on two, and its neighbours' outbound requests wait out its heir's failover |
| No call that may have run is repeated | Unless its method is marked with `retryable()` |
| A deploy waits up to 12 s | 42 s, and new handlers can meet old objects meanwhile |
| Only a cold function's request is forwarded | Also a warm one's, from a node that lags |
| What code deletes leaves the bucket | It stays in the history for 30 days |
| An object with no fault restarts only for a move, a deploy or 10 s of idleness | Also to make room in a heap, or for a process of its own |

About 110 of the checker's rules applied on each build, and they name 92 promises. A promise counts as checked if one clause of it is. [The counts](#counts) list them by kind.

## Method

The recorder and checker share no code with Leasehold, and are not in this repository. They extend [earlier testers'](final-check.md). Each run has release builds of 6 to 13 nodes and three coordinators, and MinIO with its data in memory.
Each process has a network namespace of its own, on one machine. Two or three tenants get about 250 calls a second, and hold up to about 65 WebSockets. Deploys go on throughout, and faults follow each other for three to seven minutes.

Each object keeps a list of its writes with a running checksum, so every answer names one prefix of one history. A *payment* is `waitUntil` work that waits up to 5 s for an outside server or a webhook, and then writes.
At the end every process is killed, and all data is read back from empty disks. With followers, the nodes first start once on their old disks, and are drained.

| Run | Faults |
| --- | --- |
| Plain | Nodes, runtimes, coordinators and the store are killed, paused and cut off, alone and piled on each other, amid sales, backups and exports |
| Moves | A drain, a sale or a tenant's change of region begins a move, while long calls keep objects and rooms at work. Then one of 18 blows comes, just after the leader's order or just after the heir is in the map. The heir, the old node or both are killed, paused, drained or cut from each other or the store. Or the leader dies, the store stalls, or the move is taken back |
| Slow | A node shares one core with eight loops until it sheds, and that move is struck. Two nodes are stopped for 70 ms in every 100. A link is narrowed, and the leader slowed |
| Followers | Two disks are lost, also in a stall of the store. A journal goes back 8 s. Everything stops at once, and comes back with one empty disk |
| Roll | 13 nodes with scribes are rolled from 6313473 under load, with two of them killed. Faults go on before and after the format rises |

Each was run on all three builds. Further runs timed single faults, with and without followers or scribes. On 4d06d312, followers also met struck moves, swapped stores and 13 nodes.

The checker caught 98 of 99 breaches that were forged in a real record, one at a time. It missed a Workflow that resumed late, because that time overlapped a swap of the store, where the rule doesn't apply.

## Counts

| Build | Runs | Calls | Faults | Deploys |
| --- | ---: | ---: | ---: | ---: |
| 4d06d312 | 12 | 1,067,343 | 185 | 734 |
| 6d8b2ac9 | 14 | 1,031,224 | 190 | 842 |
| b29b16b7, the final code | 8 | 611,324 | 116 | 502 |

A roll counts one fault for each process. The next table gives breaches of checks. Rules were added between the first runs, and the ids are those of the list.

| Promise | Ids | 4d06d312 | 6d8b2ac9 | b29b16b7 |
| --- | --- | ---: | ---: | ---: |
| A confirmed write is kept | B2, O1 | 0 of 554,538 | 0 of 571,173 | 0 of 344,704 |
| Every answer is of one history, and none is stale | B3 to B5, O3, O4 | 0 of 3,821,426 | 0 of 3,851,860 | 0 of 2,314,370 |
| What leaves a node was saved | O2 | 0 of 707,325 | 0 of 1,045,774 | 0 of 627,317 |
| No call runs twice, and none that was said not to have run | O7, A22, S3 | 0 of 1,254,114 | 0 of 1,301,304 | 0 of 790,223 |
| Transactions are whole, and calls keep their order | O8, O16 | 0 of 14,521 | 0 of 14,496 | 0 of 8,815 |
| A saved alarm runs, and not twice at a time | O25, O26 | 0 of 605,026 | 0 of 620,147 | 0 of 375,854 |
| Errors are the documented ones | O22, O23, S2 | 0 of 741,304 | 0 of 755,354 | 0 of 455,780 |
| A seat has one buyer | B3, B5 | 0 of 6,076 | 0 of 23,130 | 0 of 20,005 |
| A bookmark restores exactly its state | Z1, Z2 | 0 of 5,452 | 0 of 5,656 | 0 of 3,556 |
| A list of objects has each one once | O50 | 0 of 420 | 0 of 578 | 0 of 356 |
| Nothing reaches old code after a deploy | C6, C13 | 0 of 1,016,351 | 0 of 1,032,908 | 0 of 619,997 |
| Work finishes through deploys, moves and drains | P1, P2, C20 | 0 of 2,872 | 0 of 2,925 | 0 of 1,850 |
| A payment outlasts faults that spare its node | P7 | 0 of 8,119 | 3 of 10,569 | 5 of 6,930 |
| A socket loses, repeats and reorders nothing | K3, K4, O38 | 0 of 1,078,128 | 0 of 1,735,284 | 0 of 1,038,542 |
| Sockets close only as documented | K1, K2, K5, K7 | 0 of 1,938 | 0 of 2,327 | 0 of 1,476 |
| Workflows | W1 to W7, W9 | 1 of 212,164 | 0 of 195,072 | 0 of 120,661 |
| D1, R2 and lists | S7, S10, S11, S26 | 0 of 73,937 | 0 of 77,350 | 0 of 42,795 |
| KV is no older than promised | S5, S6 | 0 of 75,058 | 0 of 83,700 | 0 of 41,861 |
| Queues and crons | S18 to S22, S31 to S33 | 0 of 24,265 | 0 of 23,710 | 0 of 14,579 |
| No deleted or purged answer is served from a cache | S35, M1 | 0 of 40,719 | 0 of 53,120 | 0 of 33,055 |
| Sales, suspensions, tokens and the format's rise | Y2 to Y4, T11, T19, F1 | 0 of 175 | 0 of 455 | 0 of 383 |
| `verify`, backups and exports succeed | D4, R1 | 0 of 131 | 0 of 108 | 0 of 56 |
| No process ends, or is deposed, unasked | O6, A7, A11 | 0 of 144 | 0 of 171 | 0 of 101 |
| No call or deploy fails in calm or a planned move | A10, A24, A25, O21 | 2 of 168,104 | 0 of 177,695 | 0 of 118,655 |
| An object stalls for at most 15 s | A1, B6 | 2 of 902,428 | 0 of 885,329 | 0 of 522,929 |
| The tests' own limits of 1 and 5 s | A3, A4, A7, A24 | 10 of 249 | 11 of 265 | 0 of 201 |
| A healthy node's objects answer in 3 s | A2, B8 | 17 of 107,766 | 0 of 120,519 | 0 of 78,952 |
| Stateless requests succeed in 3 s | A2, C8 | 56 of 20,112 | 67 of 20,215 | 27 of 12,388 |

| In flight as a move was struck | 4d06d312 | 6d8b2ac9 | b29b16b7 |
| --- | ---: | ---: | ---: |
| Moves; those with stragglers at that moment | 75; 67 | 46; 32 | 23; 19 |
| Stragglers | 5,861 | 4,091 | 1,693 |
| Writes, of which none was confirmed and then lost | 8,311 | 5,017 | 2,580 |
| Socket messages, of which none was lost on a socket that stayed open | 5,678 | 3,297 | 1,588 |
| Payments on an old node that the blow spared; those that were cut | 166; 0 | 92; 0 | 54; 0 |
| Payments on an old node that was killed, paused or cut from its heir; those that were cut | 71; 65 | 49; 38 | 19; 19 |

One of the 54 got an error from D1. The manual allows the last row: a crash can cut any work.

## The finds

### Fixed: a drain that has stragglers

**[A drain that lost its leader cut its stragglers' payments](bugs/leaderless-drain-cuts-stragglers.md),** and logged no cut. One record had four such payments, begun just after the blow. No rule saw them, since none judged work in a fault of the store.
They showed in a list of every payment that was cut on a node with no fault. The rule now covers stalls of the store in a move.

A script then made ten orders a second, each with 12 s of work, drained the owner, and struck a second after its shards had left:

| Blow | Confirmed payments never finished, on 4d06d312 | On 6d8b2ac9 |
| --- | --- | --- |
| The store stalls for 5 s, twice | 58 of 235; 58 of 235 | 0 of 235; 0 of 234 |
| For 8 s | 49 of 264 | 0 of 261 |
| For 18 s | Not run | 0 of 358 |
| No coordinator for 5 s; for 15 s | 67 of 235; not run | 0 of 233; 0 of 332 |
| Controls: a stall of 3 s, no stall, and no drain | 0 | Not run |

On b29b16b7 a stall of 5 s cut 0 of 235. Twenty other pairs of a move and a blow were tried on 4d06d312. In 14 no payment was cut. Five with a failed heir cut 1 to 6, which fits those that the heir itself had begun, and was not traced.
A drain whose heir was cut from all its peers for 10 s cut 119 of 240, which is a known issue.

### Open: a drain whose shards have yet to leave

A node that hears no leader for 3.6 s, and has no stragglers yet, still gives up its drain and exits with 0. Its first wait covers only the work that it had at SIGTERM, so work that began since is cut, with no line of its own. No saved write is lost.
A record on 6d8b2ac9 pointed to it. The same script then struck just before that first wait ended:

| Blow | Confirmed payments never finished, on b29b16b7 |
| --- | --- |
| The store stalls for 8 s, twice; for 5 s | 120 of 175; 115 of 175; 114 of 163 |
| No coordinator for 8 s | 119 of 244 |
| Controls: a stall of 3 s, no stall, and no drain | 0 |

6313473 does the same: a stall of 8 s cut 115 of 193. The project has no test of it.

## The breaches

| Build | Breaches | Of what | The tester's reading |
| --- | ---: | --- | --- |
| 4d06d312 | 1 | A Workflow's attempt sent a request after its repeat had begun | The rig: a killed node's kernel sent it again when the cut ended. It now closes those sockets |
| | 2 | Long calls failed as two nodes drained | Their object's calls overlapped for over 30 s, which the manual lets a drain cut. Not traced |
| | 2 | A socket's message waited 15.4 s in the roll | Payments waited for webhooks, which a move holds below format 5. That roll's drains stalled objects for up to 13.7 s, and cut 34 such payments, a known issue. Later rolls had none until the format rose |
| | 10 | Drains in a later roll stalled for 2 to 4.7 s | Nodes of 6313473, with payments in flight |
| | 17 | An object on a healthy node took over 3 s, or failed | One was a 502 for a forwarded request. The others fit stragglers whose old node was paused, or which held their own calls to leave. The manual allows those, so the rule now leaves them out |
| | 56 | A stateless request failed, or took over 3 s | 45 were 503s in a swap of the store, a known issue. Three were 502s for forwarded requests. Eight were slow in a fault of the store, probably waiting for code |
| 6d8b2ac9 | 1 | A payment was cut on a node that kept being stopped | The rig: it woke the node before its runtimes, so the node took them for frozen. With the order reversed, five such faults cut none |
| | 2 | Payments were cut as a drain met a stall of the store | Probably the open find |
| | 11 | Three drains stalled for 1.6 to 2.1 s | Two were of nodes of 6313473. The third came as seven other clusters started |
| | 67 | A stateless request failed, or took over 3 s | 54 were in a run's first seconds, and 5 in that third drain. Seven were in a fault of the store, and one was a 502 for a forwarded request |
| b29b16b7 | 5 | Payments were cut on one node while a link was narrowed to 6 Mbit/s, and 25 sockets closed with 1012 | **Not traced.** The narrowed node may have lost its shards. Three earlier such faults cut none |
| | 27 | A stateless request failed, or took over 3 s | 23 were in a run's first seconds. Three were in a stall of the store, and one was a 502 for a forwarded request |

One more roll, with 13 nodes on two full cores, was not ready again two minutes after faults were piled on it. Its record could not be checked, and is not counted. On three cores it passed.

**The [three stale KV reads and three Workflows](checking-the-fixes.md) did not recur,** in 200,619 checks of KV and 527,897 of Workflows, with five rolls on scribes among them. So they are still not traced.
The checker no longer takes the refusal of an event to an instance that has ended for a breach.

## Time

All runs on b29b16b7, and eight on 6d8b2ac9, had four cores each on an otherwise idle machine of 32 AMD EPYC cores. Those cores stayed 14 to 43% idle. The other runs shared their cores with a second cluster, builds or tests.

| The longest stall of an object on cores of its own, s | 6d8b2ac9 | b29b16b7 |
| --- | ---: | ---: |
| One owner is killed, paused or cut off | 4.6 | 4.0 |
| An owner and the leader, or its scribes | 4.6 | 4.6 |
| Heirs die in turn | 6.7 | 7.4 |
| Both ends of a move are cut from each other, and the heir then dies | 11.8 | 4.1 |
| A run's first seconds, with no fault | 7.0 | 5.2 |

In those first seconds seven clusters started at once, and the whole load met cold functions. That was not traced.
On shared cores, outside the roll, the longest was 12.6 s on 4d06d312: two nodes with followers were lost together, and settling one took 7.6 s. That was not traced either, and five repeats took under 4 s.

## Not checked

The final code met no swapped store, full disk or wrong clock. No run had damaged files, a real loss of power, restores to a time, `retryable()`, the S3 API, Hyperdrive, email, Images, jurisdictions or the sandbox.
Alarms that overlap on two nodes can't be seen. The load was a small part of what a node can take.
