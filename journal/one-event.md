# One event

The largest real sales fall on one show, and the main job, spread over hundreds of shops, hides that. The target is 2,000 saved writes a second at p99 100 ms on at most
32 busy objects, beside 50,000 polls a second that are at most 1 s old, and a million sockets updated within 2 s.

## The example

`examples/tickets/big-sale` is a second project that imports the shop. **It could not be the same project.** With `cache` on, Cloudflare keeps a 200 that has no `Cache-Control`
for two hours, so every answer of the main job would have needed a header and a look-up. Caching only an inner entrypoint avoids that, but then every poll runs the outer one in workerd.
The shop's own code changed in one place: its `catch` block became `failure.js`. The main job uploads none of the rest.

| Choice | Instead of | Why |
| --- | --- | --- |
| A poll that misses the cache joins the board's *next* count of the blocks | A count kept from the last alarm, or in a module's variable | `max-age` is in whole seconds, so the cache uses up the whole allowance. Any age beneath it would add to that |
| The board asks the blocks | Blocks tell the board | A write would wait for, or load, an object that all share |
| One text for a room, with the last admitted place | A position for each socket | Nothing is computed or saved for each, and the platform can gather the sends |
| Updates are numbered by the clock, and a busy room skips | The board waits for every room | One slow room would delay all, and a late alarm would hide its own lateness |
| Each room saves its own count of frames | Only the board's number | A skip must be told from a lost frame. It also puts every broadcast behind the gate |
| A signed pass | Asking the room at each write | A room is busy for as long as it broadcasts |

One block that doesn't answer fails every poll and update, since the example would rather say nothing than something old. Through a node's death on loopback that lasted about 3.4 s.

It ran under checked load on `wrangler dev` 4.177, and on stock workerd without the `cache` line, which workerd's own reader of projects refuses. It has not been deployed to Cloudflare.

## The checker

- **An old poll needs no new rule.** An answer that may be a second old stands for a read that began a second earlier. It is recorded so, and the check of linearizability does the rest.
  Of the polls that saw the same thing, only the last to ask and the first to be told can be wrong, so a block gets one read for each version, and a poll costs 16 bytes.
- **Clients share the blocks and need no common clock for it.** They take turns at the numbers of carts and seats. Each reads the whole ledgers, and answers for the entries of its own carts.
  It judges a poll by what it had heard itself, so with 63 clients an age may be too low by the 30 ms between two of its writes. Only updates' times depend on clocks.
- **People are owed every update from their arrival on,** socket or no socket. Otherwise a cluster that refused half of the crowd would look quicker.
- **Not exercised:** buyers don't pass through the waiting room, since the tool signs their passes, and they read no seat maps. People send no heartbeats, and don't leave when their turn comes.
  A socket that stays open and only falls silent counts as "never heard", not as a violation.

Nine tests give it broken histories, and one a shop whose counts lag and whose rooms drop frames.

### The tool is not the limit

Against a server that answers from memory, on a busy machine, for 30 s each:

| Load | Cores | CPU | Memory | Sent late |
| --- | --- | --- | --- | --- |
| 10,000 polls a second | 1 | 39 µs each | 21 MB | 0.1% |
| 50,000 polls a second | 3 | 40 µs each | 64 MB | 1.5% |
| 16,000 people | 1 | At most 15 µs a frame, joining included | 107 MB | |
| 16,000 people and 830 polls a second, as one client of the fleet | 1 | 20% of the core | 110 MB | 0.2% |

In the last, the median update's last receiver heard after 106 ms, and the server's own loop took about 100. Four things would have made the tool the limit. I foresaw three.

- Polls that hang would take the writes' connections, and their retries would multiply the load. They have their own, and one attempt.
- An update wakes 16,000 tasks at once, which would be timed as slow writes. People have threads of their own.
- On loopback all clients share 28,232 ports for a node, which is to hold 33,333 people. Each socket comes from an address of its own.
- People who had been refused kept coming back during the audit. Both runs with 100,000 below were cut off unfinished, and I take this for the cause. They now stop once they have been counted.
  After that, one node of 2 cores that collapsed under 24,000 people and 1,740 requests a second gave its figures 38 s after the load's end.

## Baseline

`cargo xtask bench one-event --short`: three nodes of 4 cores on an otherwise idle machine, MinIO on 4 more, and 20 s after 30 s of warm-up. **Each column is one run.** No answer was wrong.
"Before" is 081535b5, which ignores `cache`. "Cache" adds "Keep a function's answers in front of it, with Wrangler's cache setting". Neither gathers broadcasts.
Three nodes' part of the full size is 200 writes, 5,000 polls and 100,000 people.

| | No people: before | Cache | A fifth of everything: before\* | Cache\* |
| --- | --- | --- | --- | --- |
| Saved writes a second | 203 | 209 | 43 | 41 |
| Write p50/p99, ms | 18/47 | 10/24 | 37/**893** | 623/**9,175** |
| Polls answered; failed, a second | 5,002; 0 | 5,001; 0 | 1,001; 0 | 747; **248** |
| Poll p50/p99, ms | 25/68 | 0.33/6.8 | 49/1,065 | 53/never |
| Oldest poll, ms | 0 | 991 | 0 | 983 |
| People | | | 20,000 | 20,000 |
| Last receiver of the median; worst update, ms | | | 762; 1,163 | 1,229; **6,619** |
| Cores that the nodes used | 4.85 | 1.38 | 5.02 | 3.44 |
| MB a node | 449 | 323 | 2,161 | 2,174 |

\*In these two runs of a minute, the machine's CPUs waited 133 and 48 s for their host, against 0.2 s in the others. Trust their tails little.

- **Writes and polls alone meet their part of the target,** even with no cache. But then every poll goes to the one board, which won't serve ten times as many.
- **People are what misses.** At a fifth of their number, writes miss by nine times and more with over half of the cores idle. Guess: rooms share processes, and so threads, with blocks and carts,
  and a write waits out a broadcast. With the cache there is less load, so the shop may be spread less, which would explain why it is worse. Neither guess was tested.
- A socket took about 270 KB.
- **With all 100,000 people there are no figures.** Neither build had finished 80 s after the load's end, and the machine had averaged 15 busy cores.

## At the default size

Three nodes of 4 cores on an idle AMD EPYC, with 5,220 requests a second and 100,000 people in 7 rooms, who join over 75 s. Release builds, a store that takes 6/12 ms for a put, and a limit of 20,000 open files.
The load was seven processes of `leasehold-check one-event`, as in the benchmark. **Each row is one run,** and covers seconds 85 to 110. No answer was wrong. The last four are one build with a switch for each change.

| Build | Write p50/p99, ms | Poll p99 | Last receiver, worst | Write p99 late in the joins | Sockets closed | Annexes' cores |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 73/gave up | 655 | 12,059 | 639 | 40,654 | 1.6 to 3.0 |
| **All three changes** | **18/41** | **22** | **909** | 75 | 112 | 1.3 |
| But rooms share processes | 42/3,932 | Gave up | 5,702 | 158 | 47,043 | 1.5 to 2.2 |
| But all sockets are woken at once | 23/623 | 541 | 786 | 541 | 0 | 1.3 |
| But an annex has four threads | 21/48 | 20 | 868 | 141 | 0 | 2.1 |

The guess above was half right. There were two bottlenecks, and mending either alone left writes far over 100 ms.

**Rooms shared a process until it was killed.** Three of them took it past its 2.4 GB at second 72. Their 40,000 people came back at once, and were refused 150,000 times. We take that to be why there had been no figures.
A room with 1,000 sockets now gets [a process of its own](placing-by-use.md).

**A broadcast stood ahead of every request.** An entry woke all its 33,000 sockets at once, so each step of a write or a poll waited behind them in the node's queue, and again in an annex's. The cores were idle on average, and full for about a quarter of each 2 s.
Messages still go into the sockets' trays at once, which alone decides their order. But only 32 sockets for each core are woken at a time, and the next only when the annexes have answered behind those.

| Instead | Why not (on paper) |
| --- | --- |
| A lane of low priority in the node's queue | It moves the wait to the annex, where requests' connections are too |
| A fixed rate of frames | It would be too slow for an idle node and too fast for a slow one |

The price is 0.1 to 0.2 s for the last of 100,000. With no annex we saw none: one node of 3 cores on a busy machine, with 9,000 people and 1,000 requests a second, took these turns. The later build has other changes too.

| | Before | After |
| --- | --- | --- |
| Write p99, ms | 141; 168; 170 | 88; 60; 36 |
| Last receiver, worst, ms | 236; 233; 217 | 236; 184; 246 |

**An annex's threads waited for each other,** we suppose for HTTP/2's one lock. With one thread it takes 0.8 cores less, of the 12, and waits for a core a seventh as long.

### What is left

- **The first 10 s miss,** with a write p99 of 430 ms. The event begins on one node, and is split while its rooms fill. The 112 sockets closed in a run with three splits in that time. We suppose that a room moved twice, and they had yet to return from the first move.
  A room no longer changes process while any are returning, and [since then](#a-full-region-went-on-splitting) it waits for them after a split too.
- **A join costs about 4 ms:** 1.2 in the handler, 1 in the room and most of the rest in nodes. So the nodes were 81% busy late in the joins, and the last receiver then took 1.5 s.
- **Annexes take 1.3 of the 4.4 cores** that the steady state needs. A higher limit on open files would spare that.

## The fleet

This is arithmetic, from a limit of 20,000 open files and the costs above. On loopback it was rehearsed with three nodes, three clients and 6,000 people, with one node killed, and again with 9,000 after the changes above.

| Role | Machines | Why |
| --- | --- | --- |
| Node | 30 of 4 cores and 16 GB | A node holds 42,000 of one tenant's connections, so 24 is the least, with no room for polls or a loss. At 33,333, it took 3.4 GB and 1.5 cores above |
| Client | 63 of 1 core | Open files alone set this: 16,000 people each, and 4,000 files for requests. Each uses about 530 ports for a node, and under 200 MB. With a higher limit, 8 of 4 cores would do |
| Store | 2 of 4 cores | 2,000 writes a second, after 13,000 joins a second that are each saved |
| Control, coordinator | 1 and 3, of 2 cores | |

That is 99 machines and 199 cores. Clients whose network costs them CPU should have 2 cores, which makes 262. A million joins take 75 s at 444 a second for each node, so measure from second 90.

## The question for a fleet, written before the run

One machine holds a tenth of the crowd. With a million sockets, 50,000 polls and 2,000 writes a second on 32 blocks, which of the three targets hold, and what fills first?

## On 96 machines

Thirty nodes of 4 cores, two MinIOs in memory and 63 clients of 2 cores ran a release build of "Write down the questions for two fleets". Traffic went through tunnels on the machines' own cores. There were two runs, which cost 54 core-hours.

    leasehold-check fleet ... --one-event --seconds 215 --load "--rate 52200 --ramp 90 --waiting 1000000 --join-seconds 130"
    leasehold-check fleet ... --one-event --seconds 170 --load "--rate 5220 --ramp 20 --steps 95=17400,130=52200 --waiting 330000 --join-seconds 88"

**All three targets are missed.** The full size collapsed at second 49, when under two fifths of the people had come, and did not recover. A third of it held, but for its writes' tail. Neither run had a wrong answer, of 896,000 and 580,000 calls that were checked. The first left 3 objects unread.

| | Target | Run 1, seconds 25 to 45 | Run 1, from 90 | Run 2, 105 to 130 | Run 2, 140 to 170 |
| --- | --- | --- | --- | --- | --- |
| People | 1,000,000 | Up to 345,000, with 7,700 joining a second | | 330,000 | 330,000 |
| Saved writes a second | 2,000 | 791 | 316 | 676, as offered | 1,996 |
| Write p50; p99, ms | 22; 100 | 158; 885 | Gave up | 55; 328 | 487; 13,500 |
| Polls answered a second; failed | 50,000; 0 | 19,498; 0 | About 4,100; most | 16,666; 0 | 27,994; 22,094 |
| The oldest poll, ms | 1,000 | 918 | | 975 | 942 |
| The last receiver of the median update, ms | 2,000 | 2,261 | Never | 983 | Never |
| A node's cores: computing; taken by its host; idle | | 2.6; 0.3; 0.9 | | 1.0; 0.2; 2.7 | 2.7; 0.3; 0.8 |

| A write in run 2 at a third of the size, mean ms | Typical | The slowest 1% | The limit |
| --- | --- | --- | --- |
| Client to entry, and the handler | 6.6 | 50 | 2.7 |
| To the owner and back | 5.2 | 88 | 1.7 |
| Objects: queued and running | 5.7 | 20 | 1.0 |
| To the scribe and back, and other waits at the gate | 6.9 | 85 | |
| Puts, with their checks | 30.8 | 116 | 7.7 |
| **In all** | **55.5** | **360** | **13.1** |

What stands in the way:

1. **Joins.** We sized the fleet by 4 ms for a join, from one machine. Here the nodes were full at 256 joins a second each, beside two fifths of the requests. On two nodes that we looked at, about a core of the 2.7 was the tunnels' and the virtual machine's.
2. **A poll needs the slowest of 32 blocks.** The example counts them all for each answer, and allows no stale one. When blocks queue behind writes, every poll in the region waits for that count, and passes its client's 2 s. The typical read spent 871 ms waiting at its entry.
3. **A full region goes on splitting.** After the step in run 2 the leader moved about 450 shards in 80 s, and 306,000 sockets were closed with 1012. We infer that rooms were moved again while their sockets were returning. Each closed socket is another join. The leader doesn't know what a room costs to move.
4. **The tail with idle cores.** At a third of the size, the slowest writes waited between nodes and for the store. We guess that they met an update's 11,000 packets in a node's one tunnel, and did not check it.

A wrong guess: three nodes on loopback had met every target at a tenth of the size, and we expected thirty to do the same.

## A full region went on splitting

The leader's log of run 2 has a step every 2.0 to 2.5 s for 80 s. In run 1 single shards went back and forth among five nodes. Polls were timing out, so the group's surge never ended, and its need was scaled up by all that went unanswered.
[The leader's mend](uneven-machines.md#a-full-region) is in which nodes may take shards, and how often.

**A second move does close a returning crowd.** With 30 sockets held on their way back from one move, another closed all 30 with 1012. The room had sent them a frame, which waits in its process until they are joined.
"Keep a room whose shard has moved until its sockets have returned" has it serve on as a straggler until they are back or given up, for 30 s at most. With it none closed, in 20 runs beside other load.

| Instead | Why not (on paper) |
| --- | --- |
| Owners report their returning sockets, and the leader spares those shards | The report is a second late, and a drain can't spare any |
| A shard rests for a fixed time after a move | A return takes from milliseconds to many seconds |

| Promise | Risk | What holds it |
| --- | --- | --- |
| The seven invariants | None. It is an ordinary straggler, which is sent off later | |
| A drain ends, and a node with a fault lets go | Sockets never return | The wait is within the straggler's own time, which is nothing on an unfit node. Absent sockets are given up after 4 to 8 s |
| A deploy ends old code | The room waits | A retired process sends its objects off by itself. So a second *deploy* still closes returning sockets |

**That may not be all of the 306,000.** Nodes also logged ten resets of objects with background work, each of which closes all of a room's sockets, though nine came after the load's end. A room that is being joined all the time,
in a full process, may be forced out too.

## The question for a second fleet, written before the run

The mends above were tried on one room and on the ticket shops. On 96 machines again, do a full region's rooms now keep their sockets, and does the million still collapse?

## On 96 machines again

The [same two commands](#on-96-machines) ran once each, with a release build of 6d8b2ac9, on other machines of the same sizes. Their hosts took 5 to 8%, as before. It cost 47 core-hours. No other build ran there, so we can't say how much of the gain is the mends'.

**A million people are held, beside 2,000 saved writes and 50,000 polls a second. Writes and updates miss their times.** No answer was wrong, of 1,082,000 and 605,000 calls that were checked. The clients reported no closed socket in either run.

| | Target | A million, seconds 60 to 90 | A million, 155 to 215 | A third, 140 to 170 |
| --- | --- | --- | --- | --- |
| People | 1,000,000 | Up to 691,000, with 7,700 joining a second | 999,999 | 329,994 |
| Saved writes a second | 2,000 | 1,677 | 2,018 | 2,031 |
| Write p50; p99, ms | 22; 100 | 266; 1,835 | 172; 401 | 54; 311 |
| Polls answered a second; failed | 50,000; 0 | 41,591; 0 | 50,077; 43 | 50,037; 0 |
| The oldest poll, ms | 1,000 | 934 | 967 | 975 |
| An update: p50; p99, ms | | 1,065; 3,998 | 885; 2,359 | 256; 770 |
| The last receiver: of the median update; of the worst, ms | 2,000 | 7,143; 11,010 | 3,932; 14,025 | 926; 1,737 |
| A node's cores: computing; taken by its host; idle | | 2.8; 0.3; 0.7 | 2.3; 0.2; 1.3 | 1.7; 0.2; 1.9 |
| Shards moved a second, over all of that rate | | 0.9 | 0.2 | 2.3 |

Between those windows the last 300,000 people joined at the full rate of requests, and the nodes were overloaded. Over the whole run 52 writes and 184,000 polls failed, 96,000 joins were refused and tried again, and one cart stalled for 16 s. It recovered by itself.

| A write beside a million, mean ms | Typical | The slowest 1% | The limit |
| --- | --- | --- | --- |
| Client to entry, with retries, and the handler | 29 | 569 | 2.2 |
| To the owner and back | 33 | 86 | 1.2 |
| Objects: opening, queued and running | 21 | 168 | 1.0 |
| To the scribe and back, and other waits at the gate | 35 | 66 | |
| Puts, with their checks | 53 | 62 | 7.3 |
| **In all** | **171** | **951** | **11.7** |

What stands in the way:

1. **Every step between machines is slow beside the sockets.** With three times the people and the same requests, going to the owner rose from 5 to 33 ms, and to the scribe from 6 to 31. A third of the cores were idle. We guess that they wait behind an update's 33,000 frames, in the node or in its one tunnel, and did not find out which.
2. **Joins** fill the nodes at 7,700 a second, once the requests are at their full rate too.
3. **The clients** had 0.8 of two cores idle, and the worst 0.2. They began 6.5% of their requests late, so some of an update's time is theirs.
