# A save in one round trip

## The problem

On 100 machines the typical write took 61 ms, and half of that was its save: 5.3 ms to the scribe and back, 5.6 for the scribe's tick, 7.0 for the put, and 11.9 for
[the look and the read-back](swapped-stores.md) after it. On one machine, with twelve nodes:

| Store | 6313473 |
| --- | --- |
| S3 Standard's delays, off Amazon, at 1,200 requests a second | Write p50/p99 73/122 ms. The check doubled a save. Under half of the puts had the listing that was meant to hide it |
| An erasure-coded MinIO, at 600 to 900 | A collapse in two runs of three. Listings rose from none to 150 a second, and a save from 40 to 640 ms |

## What can prove a put

Nothing in a put's answer says which store gave it. So either the server keeps an order, or one answer is about two keys.

| Way | Verdict |
| --- | --- |
| The look and the read-back behind the put, on its connection, without waiting | Not built. MinIO answered 600 such triples rightly, in 2.5 ms against 3.1 in turn and 1.2 for the put. But it saves only distance, and on Standard's delays the three would still take 26 + 15 + 15 ms. A plain Node proxy let 64 of 200 gets overtake their put, which the client can't always see. So it would weaken the check, or add an assumption |
| The look and the read-back side by side, after the put | Unsafe. One visit can take the put and the read-back, and be gone for the look |
| One look for many puts | The look must be on each put's connection |
| Confirm once the owner and both scribes have the batch in memory, and check afterwards | A swap with a loss of power loses the write |
| A listing for each put, where looks take 5 ms or more | What 6313473 did. A store that is only busy passes for a far one, and then gets up to two listings for each put and each copy |
| **One listing for all slots in flight, at every distance** | Chosen |

What MinIO of 2025-01 spends, in ms of CPU, one request at a time on a busy machine:

| | Put | Get | Delete | Listing the last 3 of 100 | Of 1,000 |
| --- | --- | --- | --- | --- | --- |
| In memory | 1.2 | 1.9 | 1.3 | 1.2 | 1.6 |
| Erasure-coded, on four folders | 3.1 to 4.3 | 1.3 | 2.2 | 1.9 | 4.5 |

So a short listing costs about what the two gets do. A delimiter, or a prefix that matches only ten slots, changed nothing.

On a store whose time is its own work, a put takes effect just before its answer, and a listing can't overlap it. There the save is a put and a listing, which is two requests in turn where there were three.
A body, a pack and a log's first slot after 2 s of rest still take three. They have no recent neighbour that an old copy lacks.

## How it could break each invariant

This was worked out before the code was written.

| Invariant | Way | Answer |
| --- | --- | --- |
| The gate | A listing is the wrong store's | It must show a slot under 2 s old that only one store was sent, and the highest that is saved. Flaw `no-landmark` |
| | A copy is made while slot 8 is on its way. It has 7 and gets 9, and 8 is confirmed in the original | A listing proves only an unbroken run. 6313473 asked for no such thing |
| | A shared listing is older than a slot that it shows, so its landmarks are too | It counts only for the slots that had been sent before it |
| | A listing shows a file that the store has not yet made durable | The put's answer is still needed |
| | On a near store every look read the objections, and asked for an anchor that had just been heard of. Listings did neither | Both are now done beside the listing. A far store, where a busy log read no objections, reads them every 2 s |
| The fence | A listing shows a seal, and it is taken for our slot | Its length differs, and the put was refused |
| | A trim that takes seconds is broken off, or overtaken by a seal | Deletes already landed in any order and at any time |
| No stale output | A scribe or a listing that is quicker lets output go sooner | The gate's conditions are unchanged |
| Absence is no evidence | A listing is blank, late or fails | The look and the read-back follow, on the put's connection |
| One process, at most once, saved records | None: no grant, call or format changes | |
| Progress | A slow store gets more requests | Puts and listings each keep a distance that grows with their time. A test runs five speeds |
| | A store whose listings are slow becomes slower than before | A listing that takes over two puts' time counts as failed, and then as few as one slot in 64 has one |

The writer's safety is now in two files with no clock and no store: `prefix.rs` says which slots are saved, and `sight.rs` what a listing proves. Hedging is in `resolve.rs`, and timing in `pace.rs` and `lookout.rs`.
`resolve.rs` still holds one rule of safety, that a slot which was sent twice is no landmark.

## The first form

The commits "Pace a scribe as an owner is paced, and not by a tick" and "Prove a log's puts by shared listings, at every distance", with a variable for each step.
It ran beside 6313473 on an idle machine of 32 AMD EPYC cores, two clusters at a time on 12 cores each: twelve nodes, 96 shops, 20 s after 12 s of warm-up.
**Each cell is one run.** No answer was wrong, and no request gave up. Puts, listings and gets are a second, and a save is its mean in ms.

| Standard's delays (put 26/100 ms, get 15/60), 1,200 requests a second | Write p50/p99 | Save | Puts | Listings | Gets that check |
| --- | --- | --- | --- | --- | --- |
| 6313473 | 77/114 | 66 | 162 | 70 | 281 |
| Shared listings, with the tick | 45/87 | 39 | 229 | 229 | 105 |
| And no tick (the host took a core, as in the first row) | 50/92 | 40 | 245 | 231 | 103 |
| Four listings in flight, not two | 45/84 | 40 | 254 | 279 | 113 |
| And eight puts, not four | 46/88 | 41 | 370 | 354 | 133 |
| One put in 3 may waste a listing, not one in 8 | 46/85 | 39 | 253 | 260 | 112 |
| One in 32 | 48/93 | 41 | 239 | 183 | 103 |
| Three nodes, so no scribes: 6313473 | 75/156 | 66 | 168 | 64 | 287 |
| The same, first form | 48/124 | 43 | 198 | 211 | 70 |

So the listings are the whole gain there, and no setting of them matters much.

| MinIO on 3 cores | Write p50/p99 | Save | Puts | Listings | Gets that check | MinIO's cores |
| --- | --- | --- | --- | --- | --- | --- |
| Erasure-coded, 900 a second: 6313473 | 51/1,999; 63/1,556 | 97; 181 | 222; 188 | 15; 41 | 505; 435 | 1.9; 2.2 |
| First form | 52/1,950; 57/696 | 159; 99 | 231; 205 | 203; 194 | 168; 154 | 2.1; 2.3 |
| With the tick | 26/754 | 67 | 197 | 204 | 120 | 2.0 |
| No tick, and no listings at all | 34/348 | 57 | 253 | 0 | 586 | 2.1 |
| No listing ahead of a put's answer | 54/377 | 70 | 203 | 129 | 98 | 2.2 |
| No fewer puts when they slow each other | 82/573 | 131 | 184 | 147 | 140 | 2.3 |
| In memory, 1,200 a second: 6313473 (the host took 1.9 cores) | 28/328 | 15 | 218 | 0 | 488 | 1.1 |
| First form (1.6) | 28/209 | 18 | 413 | 447 | 110 | 1.7 |
| With the tick (0.5) | 16/803 | 10 | 216 | 337 | 74 | 1.0 |
| No tick, and no listings (0.5) | 15/647 | 16 | 428 | 0 | 920 | 1.4 |

Three things came of that.

**We had guessed that listings caused the collapse on erasure, and they are not the main cause.** It came with no listings too, and with a third of MinIO's cores idle. So we timed a put and a listing, in turn,
while two logs each deleted 400 slots, as a pair of scribes does every 4 s. That was twice each, on a busy machine:

| Deletes | Put p50/p90, ms | Listing p50/p90/longest | They took |
| --- | --- | --- | --- |
| None | 5.5/14; 5.1/11 | 3.5/4.5/11; 4.7/8.3/12 | |
| In one request | 13/28; 16/26 | 11/37/98; 13/17/216 | 0.7 s; 0.8 s |
| 16 at a time | 10/18; 12/20 | 6.0/12/42; 8.9/18/35 | 0.9 s; 1.0 s |
| And a rest after each | 5.9/13; 6.4/14 | 4.3/10/21; 5.5/9.5/31 | 2.8 s; 2.6 s |

A busy log's trim is now spread over 3 s at most. The steps go by the clock, and not by how long a delete takes, or a slow store's log would grow faster than it is trimmed.

**A scribe with no tick doubles its puts, for no gain that we could see.** The tick costs a batch 2.5 ms if the two scribes' clocks agree. Without it MinIO needed half as much CPU again.
A dead owner's sealer also had twice the slots to read, and the test of an owner that dies with its scribes missed its 6 s, at 6.8 s, though on an overloaded machine.
So a pair now has one node's budget. Each puts at once until that is spent, and then on the old beat. A busy pair therefore still waits as it did, unless `--puts-per-second` is raised.
We think that the 5.6 ms on 100 machines was partly the gap between puts, which is a quarter of a save and so shrinks with it. That was not measured.

**A near store got 1.4 listings a put.** A put that was answered while its listing was in flight sent another at once. It now waits for that one, for twice its usual time.
The simulation showed the same: a fleet at rest asked the store 55 times a second, where 50 are allowed and 6313473 asks 48. Half of the excess was the reading of objections beside each listing, which is why only near stores have that.
With one wasted listing in 16 puts it is 49.

## The form that was kept

The same rig, after 18 s of warm-up, on another such machine. The build also has all else that had changed since 6313473, which cost its nodes 6 to 12% more CPU, so each step is also switched off by itself.
No answer was wrong, and no request gave up. Each figure is one run.

| Store, requests a second | Build | Write p50/p99 | Save | Puts | Listings | Gets that check |
| --- | --- | --- | --- | --- | --- | --- |
| Standard's delays, 1,200 | 6313473 | 72/111 | 65 | 164 | 69 | 295 |
| | New | **47/88; 46/84** | 41; 40 | 234; 230 | 183; 186 | 100; 94 |
| MinIO in memory, 1,200 | 6313473 | 14/23 | 7.1 | 211 | 0 | 466 |
| | New | 13/24 | 6.5 | 217 | 226 | 69 |
| | With the tick | 13/23 | 6.3 | 214 | 222 | 66 |
| | With no note written to disk | 13/22 | 6.1 | 217 | 225 | 69 |
| Erasure-coded MinIO, 900 | 6313473 | 20/203; 29/500 | 30; 71 | 216; 202 | 6; 9 | 485; 468 |
| | New | **23/193; 42/324** | 28; 52 | 237; 223 | 217; 175 | 106; 116 |
| | With trims in one request | 36/438 | 74 | 246 | 189 | 144 |
| | With no listings | 34/252 | 42 | 249 | 0 | 586 |
| | With `--puts-per-second 100` | 21/139 | 23 | 128 | 132 | 76 |
| One shop on three nodes, Standard's delays, 1,500 | 6313473 | 85/168 | | | | |
| | New | 57/129 | | | | |

- **The aim of 100 ms is met on Standard's delays,** for two fifths more puts, since the gap between them shrinks with the save.
- **It is missed on erasure.** Two runs of one build differ as much as the builds do, so we can't say that listings or gradual trims gain anything there. Two clusters shared the one disk.
- On a MinIO in memory, a put with its checks fell from 3.8 ms to 2.9, and a write by 1 ms at most. Those scribes had spent their budgets, so they kept the beat.
- The note's disk writes cost no more than runs differ by.
- We did not check whether that one shop had been split. Nothing was done for a split shop's second put, but to shorten both.

**What stands in the way on erasure** is the store's CPU. A slot costs it a put, a listing and a delete, which is about 8 ms, and it used 1.9 to 2.3 of its 3 cores with as many threads waiting.
Half the puts gave the best tail and no worse a median. So the rule that sends fewer puts when they slow each other is too weak. We guess that the other scribe's puts slow a lone put too, and then the store looks far and not full.
Even with half the puts, six batches a second were overdue, and we did not find out why. Folds are the next suspect.

Not built: a second scribe that puts only every 20 ms or so on a quick store, where it serves only to hide the first one's faults. That would save a quarter of the puts.

## Swaps

The simulation's swaps pass with both forms, and still catch their broken variants. `sight_tests.rs` has an empty store or a young copy visit at each of 24 requests, for seven lengths.
A model tester ran 14 kinds of swap on real processes with the form that was kept, and recorded what clients got. None of 33,855 writes was lost.

## Reads

A read waits for what its process has [heard of](one-put.md). A process has one isolate, so that is just what the read can have heard of, and we changed nothing.
With that wait taken out, which is unsafe, reads on Standard's delays took 3.4/58 ms, against 3.6 to 4.3 and 60 to 65. Most of the shop's reads are of a seat map, and wait for its own commits anyway.
They gain from the shorter save instead: p99 fell from 92 ms to 67.
