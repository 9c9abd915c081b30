# Fewer puts: a writer that adapts, and scribes

## The problem

At full size a put carried one or two commits. 277 nodes made 14,035 puts a second, or $6,060 a day on S3, and a store that said
`SlowDown` was sent just as many. One slow put also held every later slot for the 500 ms until it was sent again.

Every time below is from a machine that had other work, and from a debug build unless it is under [Results](#results) or [Followers](#followers).
Counts are solid, and times are upper bounds.

## The writer (6d129e6)

Three nodes, 250 writes a second offered, and a mock store that takes 35 puts a second and refuses the rest. One run each.

| | Writes a second | p50, p99 ms | Puts sent a second | Refused | Stall when a node is then killed |
| --- | --- | --- | --- | --- | --- |
| Before | 68 | 1,477, 3,830 | 154 | 79% | 12.8 s |
| After | 223 | 100, 452 | 43 | 32% | 4.3 s |

Two things went in together and were not measured apart. The gap between puts grows at each refusal. And nothing new is sent while the oldest
slot is failing, since a later slot can't be confirmed before it and only takes the allowance that its retry needs. Only a slot first sent
at the present pace counts as a refusal, or an outage would leave the gap at its longest for seconds after its end.

A tenth of all puts pass the p90 by definition, so a budget of a tenth is spent on puts that were about to finish. Three copies are
therefore kept for puts that reach twice the p90. A copy that loses is left to finish, since cancelling it closes a connection and hides the
tail from the estimate. Not checked: whether real S3 treats a copy to the same key as an independent draw. Scribes don't rely on that.

**Wrong guess:** that an idle cluster's 10.5 requests at the price of puts were heartbeats, and that the heartbeat would have to slow. Counted by
kind, 0.2.1 made 11.8 a second, of which 7.6 were standbys *listing* the leader's log. Those had already gone when listings stopped being
trusted (absence.md). It is now 4.6, with no timer changed.

## Scribes (4cbb2c0)

We first meant to have streams that a scribe opens, keeps in order and closes. Only the simpler one was built:

| First idea | Built | Why that is enough |
| --- | --- | --- |
| A stream for each owner, in order, with no gaps | Numbered batches in any order | A number never gets other records, so any copy will do. The sealer takes the run that both logs make together |
| Fence a stream by asking its scribe, and seal the log after 300 ms | Always seal both logs | One path, which needs no node. The price is that each death of a busy owner makes its neighbours name new logs |
| A `tail` file, so that racing sealers agree | None | Both logs are sealed and read whole, so they agree anyway |
| The leader names scribes | Each node works them out from the map | Any choice is safe |
| The sweep reads each shared log's directory | It asks the nodes which scribes they use | The leader may not read a jurisdiction's logs |
| Always use scribes in a large region | From 10 batches a second | A lone write would cost three puts in place of one |

The two scribes put half a period apart by their wall clocks. Started by the same message, they would otherwise put at the same moments, and
the second would shorten no wait. The machine was too noisy to show what that gains.

A message is one request on the lasting HTTP/2 connection between two nodes, and costs the scribe 37–57 µs. The owner runs all of them in one task,
but the scribe's server starts a task for each. A raw stream would be cheaper. It was not built, because half a core on two nodes in fifty is
small, and the simulation drives the request path as it is. When the machine starved that scribe's thread, owners fell back
to their own logs, and puts rose from 400 to 550–700 a second for 55–60 nodes. The fallback's budget held.

### Where the puts go (ebf1fff, 16682cc, 4d51685)

30 machines made 506 puts a second, against an aim of 320. That run had two log stores, and a pair of scribes serves one bucket, so it paid for two pairs.
With one store, 30 nodes make 265: 200 shared slots, 35 own segments, 22 signposts and 7 for packs and checkpoints.
The same sum, 205 a pair and 2 a node, gives the 700 of 45 machines on three stores. For 300 nodes on six it gives about 1,850 and their moves, which is only a forecast.

| Change | Effect | Kept |
| --- | --- | --- |
| Fold every 12 s with scribes, not 4 | A third as many folds, of about 8 puts each | Yes |
| A scribe copies no put before 30 ms | Its twin hides those. Shared puts are 200 a second on quick stores, and 215 on slow ones | Yes |
| A batch that goes only to scribes spends 1 ms of the budget, not 5 | It costs no put, and so needn't wait for one | Yes |
| A period of 16 ms for under 24 owners | 15 nodes made 153 puts a second, not 228, but a write took 3–5 ms longer | No |
| 64 owners a pair, not 50 | A store's 51st node doubled its shared puts. Past 64, a pair has 32 owners or more, which is about what 2,500 puts for 300 nodes allows | Yes |

The first three went in together, and were not measured apart. The period is a plain trade: a pair that puts every 5 ms makes a commit wait 2.5 ms on average. So
15 nodes on a store of their own can't have both 160 puts a second and a write that is only 8 ms slower. One pair for several buckets would save the puts, but a roster
would have to name a bucket, which changes the format.

### What the simulation found

Seventeen shortcuts are flaws that it must catch. Three were never caught in 150 seeds, and only 2 to 7 times in 1,200: counting the old roster,
counting a receipt from another log, and emptying a sealed log early. They need two things to go wrong within a second, in order. Faults are
now also dealt as runs of blows to one owner and its scribes.

It found one real bug, in 21 of 600 seeds. An heir of a shard that was recorded as lost replays the dead node's log every few seconds, in
case a file is put back. By then the owner is settled, so its scribes have dropped its batches, and the damage with them. The replay came out
clean and short, and a confirmed write was gone. A settler that records a loss now saves what the scribes had, and the heir reads only that.

A sibling showed in 1 of 1,500 seeds. The store lost an owner's last put, of which only its scribes had heard. The settler saw that, and went on reading
for its 30 s. Meanwhile the scribes emptied their sealed logs, the next reading was clean, and the write was gone. A settler now remembers how far the
owner had said that its log goes.

That left two holes (4847027). A settler that took over had no such memory. And an owner that died before its next renewal had told the leader nothing, so a
lost put looked like a shorter log. Its scribes know both logs' lengths, and now report them in their own renewals. A shared log that is emptied also leaves
what its owners had said in its `-released` mark, in case the scribes die too. testing/sim/tests/lost_puts.rs has three cases; without the reports two of them serve old data.

A node without a lease looks for the seal's second mark before it confirms, which would hide a broken seal of the shared logs. So 400 seeds
also run with that look switched off.

That look was all that covered one more hole (c0740ad). The sweep deleted a settled scribe's logs with their seals. If the scribe and an owner had both only been
paused, the scribe then found its next slot free, and confirmed writes for an owner that had an heir. Seals now stay until the scribe itself has met them. The price
is a few files of 40 bytes for each scribe that dies.

### What would not have scaled

Both were found by reading, and neither was seen in a run.

- The leader allowed scribes only when every node answered from its latest map. Among hundreds of nodes with shards on the move, one always lags. Any answer
  shows that a node can read shared logs, so that is now enough (4cc644a).
- To learn a node's checkpoint, the sweep read its last eight segments. With scribes each holds a second of commits, which for 300 nodes comes to about 200 MB
  a sweep, all into the leader. It now reads the last one first, and that is nearly always enough (e4deb66).

Left as it is: a settler reads whole shared slots for one owner's batches. With 50 owners that is about 10 MB for each dead node, by arithmetic.

### The upgrade

Nodes can be asked whether they read shared logs. Standbys of 0.2.1 can't, since they leave no trace. Safety therefore rests on format 2 of the
control state, which they refuse, and a wait of ten minutes only keeps them from holding up a takeover during a roll.

## Results

Release builds, but for the simulation and the tests. The first four rows are from the region benchmark, with 30 nodes on one store, as in [the manual](earlier-figures.md#stores).

| Measure | Aim | Measured | Met |
| --- | --- | --- | --- |
| Puts a second for 30 nodes | 320 | 264–266 on MinIO, and 293–306 with S3 Standard's delays. Machines on two stores made 506 | On one store |
| Write p50 on MinIO, over one node's own log | 8 ms more | 13.4, 12.3 and 15.3 ms more | **No** |
| Write p99 with S3 Standard's delays | 150 ms | 162, 134 and 136 ms. With nodes' loads by Zipf 0.99: 146, 154 and 139 | In four runs of six. Both misses were at load averages of 100 or more |
| Longest write, with S3 Express's delays, when scribes pause for 1 s | 50 ms more for one; 0.5 s for both | None: 53, 97, 75 ms. One: 67, 69, 77. Both: 220, 231, 225 | Yes |
| The same for one commit, simulated on a 20 ms store | | Usual 36 ms. One killed 35, or paused 36. Both killed 67, or paused 105 | Yes |
| An owner dies with both scribes and their disks | 6 s, nothing lost | 3.7 s simulated. 5.4 s on 15 real nodes, in one run of a test build | Yes |
| Three idle nodes' puts and listings a second | 5 | 4.6, against 12.0 for 0.2.1. Gets rose from 15 to 30 | Yes |
| 250 writes a second offered to a store that takes 35 puts | | 224, 217 and 229 writes a second. A failover then stalled for 5.0, 5.0 and 4.4 s | |

Why the median misses: two commits in series wait 2.5 ms for the first slot and up to 5 ms for the second, which leaves little of the 8 ms for two hops each.
Two nodes on a mock of 2 ms took 17 ms, where own logs take 10. The likely cause of the rest is that each put's 57 receipts are answered in one burst, on cores that all
30 nodes share here. A period of 8 ms would use up the puts that are left under 320, and by this reckoning gain under 2 ms. It was not tried.

## Followers

Confirming on two of three nodes' disks was built on the same roster in 35ba8cc, and taken out in d2ec136. All three ways ran in turn on the same traffic,
three times, from 35ba8cc's region benchmark with the staggered starts of 36006cf. Without those, all nodes fold at once in the one process, and p99s reached 0.4–1.1 s.
Journals were on a busy virtual disk, with `fdatasync`. The manual's table takes its rows from these runs, since the path of own logs and scribes has not changed at this size.

| Write p50 / p99, ms | Own logs | Scribes | Followers |
| --- | --- | --- | --- |
| MinIO | 71/364, 72/313, 157/635 | 21/59, 21/48, 22/58 | 12/35, 19/48, 10/44 |
| S3 Express's delays | 19/30, 18/27, 19/29 | 35/54, 28/38, 38/70 | 21/82, 10/28, 13/39 |
| S3 Standard's delays | 90/167, 89/164, 89/163 | 95/162, 81/134, 85/136 | 32/89, 8/19, 14/41 |
| Puts a second | 2,640–5,530 | 263–297 | 61–66 |

They were to stay as a switch on two conditions.

1. **They alone meet 100 ms on a slow store.** They do: 19–89 ms, against 134 at best. Their own aim of 50 ms held in two runs of three.
2. **They pass the same fault tests, with empty and old disks and every order of restart.** They don't. In crates/storage/tests/followers.rs at 35ba8cc, an owner and
   its three followers lose power, and the followers come back in each of 6 orders with each of 27 mixes of intact, empty and old disks. The 7 mixes with two intact disks or more recover, and the
   other 20 leave the shards unavailable. Two disks that are rolled back by under a second **lose a confirmed write, unseen**. Scribes read no disk, so all those cases are one to them.

So followers stay out. That failure is not a bug to fix: an answer that waits for no put can't outlive the disks that gave it. They would be worth another look only for
an operator who must run on S3 Standard, needs a p99 under 100 ms, and gives up that promise. S3 Express meets 100 ms with scribes, for a fifth of the price of puts.
