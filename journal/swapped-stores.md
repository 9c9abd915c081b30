# A store that is swapped

## The problem

Release 0.3.0 proved that a bucket was its own once, at a process's start. `If-None-Match` succeeds on any bucket that lacks the key, so whatever
answered at that address afterwards took writes, and they were confirmed. Model testers showed it in [two](bugs/empty-bucket-takes-writes.md)
[ways](bugs/old-process-joins-restored-bucket.md).

There are two harms. A process *believes* a wrong store: a put, a seal, a "not found", a listing. And a process *damages* a wrong store that
another cluster lives in. No check cures the second, since a process can be paused between any check and its request, and 0.3.0 makes none.

## How a change could break each invariant

This was thought through before the code was written. The right column is what came of it.

| Invariant | The danger | What is done |
| --- | --- | --- |
| The gate | The slot, or a pack or body that it names, is in the wrong store | The check is below the log, in the bucket, so it covers every put of every role |
| The fence | A sealer seals the wrong store, or reads a stray seal there, and then writes the estate in the right one. A writer is refused by the right store, and reads its own stray put back from the wrong one | Reads are checked too, but for hints and for a range that is found of a file that a record names |
| No stale output | A standby times leases by an entry from the wrong store. An old process becomes a peer of the restored cluster | It reads that entry again as it claims the term. Marks are in the generation. A check only delays a confirmation |
| One process, at most once | A put that is in doubt is taken for one that failed | It is reported as an outage, whose outcome every caller takes as unknown |
| Only saved records count | A sweep lists one store and deletes in another. Two clusters use one name | Listings are checked, and a restored cluster has names of its own in every bucket |
| Absence is no evidence | A stray 404 for the anchor is taken for a swap | It stops nothing for good: the process waits, and goes on once the anchor is seen |

## Evidence that a put went to the right store

Nothing in S3's answer to a put names the bucket's contents. The testers' cases keep the server, its keys and its deployment, and swap a folder.

So the evidence is a *look*: a get of a small file that must be there, the *anchor*. Three ways were built, and df2eb5d has them all behind a variable. The losers live on as broken variants in the simulation.

| Way | Seeds of 16 that lose a write | Store requests/s | Write p50; p99, ms | With 20 ms added to each request |
| --- | --- | --- | --- | --- |
| None, as in 0.3.0 | 12 | 689, 569, 669 | 10.5, 16.3, 10.9; 32, 65, 31 | 79, 78, 78; 110, 131, 99 |
| A look after any failure, and every 2 s | 11 | 687, 692, 679 | 10.5, 10.4, 9.7; 29, 49, 29 | 79, 80, 78; 108, 116, 124 |
| A look beside each put | 1 | 1,320, 1,252, 1,343 | 11.6, 11.6, 11.0; 43, 43, 29 | 78, 79, 81; 101, 121, 114 |
| **A look after each put** | 0 | 1,327, 1,268, 1,256 | 10.9, 12.5, 14.3; 29, 32, 54 | 156, 152, 154; 186, 182, 186 |

The seeds are those of `testing/sim/tests/swaps.rs`, in which an empty bucket stands in twice and no request fails, as behind a proxy. The rest is three runs each of
`cargo xtask bench on-sale slow-store --short --no-peer --rate 2000 --seconds 10`, on an idle machine with 32 AMD EPYC cores and MinIO in memory. Each saved about 320 writes a second, at
1.8 to 2.1 ms of CPU a request. The peak was not sought.

The way with no extra request can't be saved. Behind a proxy no connection closes, and whatever is put between the swap and the next look is confirmed. We expected the look beside the put to be enough,
as the testers did, but the look can reach the old store and the put the new one. The simulation hits that in about one run of ten. So the slowest way was chosen. On a store that is near it costs
about a millisecond, which these runs can't tell from noise. **On a store that is far it doubles a write's time.**

The look after a put is not enough either, since the right store may return between the two. So an answer counts only if the anchor was also seen before it, and was neither missed nor unseen for 5 s in between.
A put that fails this test is read back, and not sent again, or a large one on a narrow link would never end.

### What the round trip broke

A look after *every* answer failed five of the simulation's timed tests.

| Test | Before | First form | What was done |
| --- | --- | --- | --- |
| Requests a second at rest, on 3 and 100 nodes | 28, 39 | 57 on 3 | 35, 49. Answers that are only hints need just a recent look: most "not found"s, a standby's polling, the sweep's reading of logs, tests of a bucket |
| An owner is cut from a store that takes 0.5 s | Replaced in 9 s | Not replaced | The leader's test of the bucket had doubled past its limit. It is a hint too |
| The store takes 1 to 4 s; longest stall | 11 s | All 40 s | 28 s. The writer had dropped its attempts after 7.5 s, just short of their end. It now lets them finish |
| The leader is lost in a hand-over, at 20 ms a request (two tests) | 0.78 s | 1.21 s | 1.17 s, so nothing. About twenty requests follow each other there |

Two tests of a saturated fleet failed too. With late messages, 1 or 2 nodes of 60 were expired for a stalled log, so a stall now counts from the put's answer. With pauses, one seed of 24 expired a node that
paused before more than three others had. That has nothing to do with the store, and went when another change redrew the runs, so it can come back.

The table's last two can't meet their limits with two round trips. At first we ran them on a simulated Amazon, or at half the latency, which hid that. Each is back as it was, as an expected failure,
and those forms stand beside it. The search of 3,000 seeds for a hand-over of just over 1 s stays on Amazon, since elsewhere the third seed takes 1.37 s.

A cron run on a store that takes 4 s was ended too, since a witness was given up after 5 s. A bucket now gets twice that.

Next to try: let the writer send its next slot, and a sealer its next claim, once a put is answered, and wait for the looks only before confirming.

Not built:

| Way | Why not |
| --- | --- |
| `If-Match` on a ring of slots, so that a put succeeds only where the last one is | It is the one way to have the evidence in the put itself. But MinIO of 2025-01 answers 200 to `If-Match` on a key that is missing, which is the very case. It also replaces the log's format, seals and trims, which 0.3.0 must read in a roll. It does nothing for packs, bodies or reads, and asks a second condition of every store |
| A listing that shows both the new key and the anchor | One answer, so no assumption about time. But a listing is priced as a put, may be late, and needs the two keys to be neighbours |
| Confirm at once, check later, and put the slots again if the store was wrong | The write is then only in its owner's memory, and a swap with a lost node loses it |
| One look for many puts | A node sends at most 200 puts a second, so few would share one. And the look must be on the put's connection |

**On one connection.** A balancer or a name that is pointed elsewhere leaves old connections on the old store, so both stores answer at once. With the
library's pool a put could take a new connection and its look an old one. So the client keeps its own small pool, and closes a connection that missed the anchor.

**Old copies.** A fixed anchor is in every snapshot of the disk. So a process puts a new one every 5 s while it uses the bucket. At first only writes counted, and the simulation had a standby, which only reads, take
the lead in the copy. The leader touches each log bucket for the same reason. A node at rest puts none, since a fleet at rest must ask the store nothing for each node.

**Amazon.** Its own address can't lead to another bucket and back, so the way that costs nothing is sound there, and is used. Amazon is also where a second
round trip would cost most. It has been tried only against a store in memory.

## Generations

A restore draws a folder, and the bucket's `identity` names it. Release 0.3.0 can't open that `identity`, so it refuses to start there, and a 0.3.0 process that still runs
writes beside the folder. A first start draws none: its layout stays that of every existing bucket, and of every operator's scripts.

A process that misses its anchor waits, and doesn't end. If it ended, its supervisor would start it again, and it would found a new, empty cluster on the empty bucket.

## On the main job

Release 0.3.0 and a build with the look after each put ran in turn in one rig, on 32 AMD EPYC cores, with MinIO in memory and no `sync`. The command was
`cargo xtask bench many-tenants --binary PATH --no-floor --rounds 1 --rate R`. No answer was wrong.

| Requests/s | Build | Saved writes/s | Write p50, ms | Write p99, ms | CPU a request, ms | Gave up |
| --- | --- | --- | --- | --- | --- | --- |
| 3,300 | 0.3.0 | 541; 538; 538 | 37; 35; 23 | 274; 786; 104 | 3.20; 3.15; 3.03 | 0; 0; 0 |
| 3,300 | New | 537; 534; 531 | 21; 40; 53 | 54; 811; 2,490 | 2.81; 3.18; 3.21 | 0; 0; 1,461 |
| 4,000 | 0.3.0 | 646; 628; 651 | 28; 139; 36 | 721; over 1% gave up; 172 | 2.71; 2.96; 2.77 | 78; 10,311; 0 |
| 4,000 | New | 647; 650; 646 | 60; 51; 27 | 2,490; 1,262; 133 | 2.82; 2.81; 2.59 | 2,001; 39; 0 |

The virtual machine's cores waited 21 to 240 s for their host in each pair of runs. So these show no change in CPU, give no peak for either build, and don't rule out a worse tail.

## What still slips

A model tester showed the first three on real processes. A new process's first anchor is in every copy, and so is a standby's in a log bucket. The leader could refuse a node shards until it has
seen that node's log through its own anchor, and standbys could touch log buckets. The tester also stalled a process by diverting one anchor's put, so a new anchor is now read back.

- A wrong store that comes and goes between two looks of a process, which are at most 5 s apart, can take the put that is under way as it goes.
- A copy that has a process's anchor is that process's store. So a node that has been at rest since the copy was made, or that starts on it, confirms writes into it, and they are lost if the original comes back.
- A process that starts while the bucket is empty founds a new cluster there, with no tenants. It waits once the real bucket is back, and must be restarted. If no request fails at
  that swap, those that it has under way land among the real cluster's files. A generation at every first start would close that.
- A proxy that sends each request of one connection to either of two stores. That is two stores, and can't fence.
- A process of 0.3.0 confirms writes into whatever it finds.
- A hint can come from a wrong store for up to 5 s, as a stray 404 can. One of them is the absence of `-sealed`, the second fence on a store that ignores conditions.
