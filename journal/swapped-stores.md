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

The table's last two couldn't meet their limits with two round trips. At first we ran them on a simulated Amazon, or at half the latency, which hid that. They pass again [as they were](#taking-the-round-trip-back).

A cron run on a store that takes 4 s was ended too, since a witness was given up after 5 s. A bucket now gets twice that.

Not built:

| Way | Why not |
| --- | --- |
| `If-Match` on a ring of slots, so that a put succeeds only where the last one is | It is the one way to have the evidence in the put itself. But MinIO of 2025-01 answers 200 to `If-Match` on a key that is missing, which is the very case. It also replaces the log's format, seals and trims, which 0.3.0 must read in a roll. It does nothing for packs, bodies or reads, and asks a second condition of every store |
| Confirm at once, check later, and put the slots again if the store was wrong | The write is then only in its owner's memory, and a swap with a lost node loses it |
| One look for many puts | A node sends at most 200 puts a second, so few would share one. And the look must be on the put's connection |

**On one connection.** A balancer or a name that is pointed elsewhere leaves old connections on the old store, so both stores answer at once. With the
library's pool a put could take a new connection and its look an old one. So the client keeps its own small pool, and closes a connection that missed the anchor.

**Amazon.** Its own address can't lead to another bucket and back, so the way that costs nothing is sound there, and is used. Amazon is also where a second
round trip would cost most. It has been tried only against a store in memory. A bucket there can still be wound back in place, so it gets new anchors too.

## Old copies

A fixed anchor is in every snapshot of the disk. At first each process put a new one of its own every 5 s, while it used the bucket. A model tester showed that this
[leaves out](bugs/old-copy-trusted.md) whoever has not used it since the copy: a node at rest, a new node, and a standby in a log bucket.

| Way | Outcome |
| --- | --- |
| Every process goes on putting anchors at rest | A fleet at rest must ask the store nothing for each node, and it does nothing for a new process |
| The leader hands on its anchors, and deletes old ones as before | A node that is cut from the leader can't tell a deleted anchor from a copy |
| One file with a rising number | The leader's next put lands in the copy, and makes it look new. A put that lands late winds the real one back, and stalls everyone |
| **A series of numbers over a few files, which ends at the first put that is in doubt** | Chosen. At most one put of a series is astray, so a number above the known one counts only if the next file agrees. Nothing is deleted |

Anchors travel in grants, in every change of the map (so none brings a shard without them), in replies to standbys, and in the leader's log, for a successor that has just started.
One that is handed on replaces the last only when both are seen, or a standby that woke in a copy would lead the nodes into it. A model reader found that this misses a node at rest, whose real anchor was overwritten before it was ever seen. It now keeps the newest of each of the last eight series. The log's anchor for the control bucket is not used:
it proves nothing there, and would stall a copy that was made file by file. A process that hears of none for 5 s puts its own, so the leader is not needed.

The simulation has five kinds of stranger meet a copy at any moment, 16 seeds each. With the mechanism taken out, the first seeds to fail are 0, 0, 0, 1 and 21.

### Those who can't be told

That left a coordinator that starts on a copy of the control bucket, and a process that was paused or cut off since the copy was made. No leader tells them anything.

| Way | Outcome |
| --- | --- |
| Ask the peers in the map before leading | Not built. A copy's map lacks the nodes that joined since. Peers refuse each other while they can't check marks, so it needs a second path through the greeting. It would stop a drill on a copy at another address, it waits for dead peers, and it does nothing across a cut |
| Whoever misses an anchor spoils the copy | Not built. That put can land in the original as it comes back |
| **Whoever misses an anchor names it in the copy** | Chosen. The reader looks for that anchor itself, so an objection in the right store stops nobody. It needs no peer and no message |

| Danger | What is done |
| --- | --- |
| A dead process stalls a cluster that was rolled back on purpose | An objection that is not put again for 10 s is deleted. Only time in which the store answers counts |
| A process that went into a copy objects in the original | Only a process that has lacked fresh anchors within 10 s reads objections. Those do wait until it is stopped, which is right if it confirmed writes there |
| A file in an empty bucket makes `restore` refuse it | The first anchor is read before the put |
| Cost | Nothing while a leader's anchors arrive. Otherwise a get beside the look, which is good for 0.25 s |

Of 100 seeds of `meet_an_old_copy`, in which the process arrives at any time in a swap of 20 s:

| Process | No objections | One look reads for all | Each look reads, unless a reading is fresh |
| --- | --- | --- | --- |
| A new coordinator | 57 lose a write or read stale state, and 36 stall | 1 stalls | None |
| A node that wakes, cut from every peer | 96 lose a write or read stale state | 2 lose a write | 1 loses a write |

We had doubted the scenario, since its first seed showed a stall. It was right, and the test stopped at that seed. In the one stall that we traced, a coordinator won its term in the copy and began its log
in the original. The term then had no claim there, and nodes that knew the term before never found a later one. That claim's look had left the reading to another look, hence the last column.
A slip first made a reading good for 5 s, and two coordinators of 100 led in the copy. The 16 seeds of the test missed that.
The nodes that we traced woke within 1.4 s of the swap, so the test has them wake 3 s after it or later.

**The first to arrive.** We tried to refute that nothing can be done for a process that meets the copy before any that knows better. Every answer that it gets is one that it would get if the cluster had lost power
when the copy was made, and then it must go on. The files' dates fit both. [A note on its disk](bugs/restart-on-an-old-copy.md) helps a node that restarts on the same machine. The rest is an assumption. [A wait](waiting-for-an-objection.md) covers
the case in which the others are merely later.

The new gets redrew every simulated run, and the crowd of 40,000 a second in `opening.rs` then missed its 2 s. It misses on 3 of seeds 0 to 8, with or without objections, so
its one seed had hidden an open bug. That bound is now an expected failure.

### A lost anchor

A bucket that lost its newest anchor's file was taken for a copy, for good. But once a series has come round, a copy has that file with an older number, or lacks the others too. So a file that is absent beside
its two predecessors counts as lost, and is put again within 8 s. One predecessor is not enough, since it may be the put that went astray. A bucket that loses all four is just what an older copy looks like, except to a process that finds its [last slot](bugs/young-copy-trusted.md) there. So the leader mends the control bucket, where it logs, with its next anchors.

## Taking the round trip back

The look must reach the store after the put, and only an answer shows order. So either the server keeps the order, or one answer must show both the put and the store.
These were tried on MinIO of 2025-01, in memory.

| Way | Finding |
| --- | --- |
| Pipeline the look behind the put | Of 200 gets sent right behind a put of the same key, none overtook it on MinIO, nginx 1.22 or HAProxy 2.6, and 64 did behind a plain Node 24 proxy. That is the look beside the put again, and unseen. Ceph was not tried. It would also save only distance, never a store's own time, and hyper's client can't do it |
| `If-Match` in the put | Still 200 on a missing key |
| Send the look early, by the least round trip seen | A write would depend on a clock |
| **List the log's end just after the put is sent** | One answer shows the new slot beside a recent one. MinIO spends 0.8 ms of CPU on it among 200 slots and 1.3 ms among 1,000, against 0.5 for a get and 0.8 to 0.9 for a put |

We had turned the listing down because the anchor would have to be the key's neighbour. The slot before is one, if it is under 2 s old and was sent just once: a slot that was sent twice may be in both stores.
Without that slot the simulation loses a write on the second seed. The listing's lag behind the put adapts so that about one in 32 comes too early, and that put gets its look.
It gains the same whether a delay is distance or the store's own time, so neither the benchmark's model nor the simulation's changed. It is sent only where looks take 5 ms or more. Its price is that some providers bill it as a put.
A body, a pack and a log's first slot after 2 s of rest still wait for a look.

With 20 ms added to each request, write p50 was 65.5 ms for 0.3.0, 64.5 ms with the look and one put a write, and 30.5 ms with the listing; p99 was 83, 102 and 61. That is one run each of
`cargo xtask bench slow-store --short --no-peer --rate 400 --seconds 10`, side by side on a busy machine, and the last two were debug builds.

The listing alone left the two simulated cases failing. The longest stall of 12 seeds, as each change was added:

| Change | Leader lost in a hand-over (limit 1 s) | Store takes 1 to 4 s (limit 15 s) |
| --- | --- | --- |
| With no look, as on Amazon | 0.94 | 11.5 |
| The listing; a seal and a takeover wait for their looks only at their end | 1.17 | 37.7 |
| A successor seeks the log's end from the slot that it last saw; a leader that wants one no longer races its seal; a manifest is read with no look; the next slot doesn't wait for a look; more looks during a slow request | 0.99 | 26.5 |
| A node with no lease checks for the seal's mark during the look | | 20.5 |
| Output whose lease ends while it waits takes a slot already sent as its proof | | 15.3 |
| Four files in a series, not two | | 15.1 |
| Those checks go out every 0.5 s, also while one is awaited | | 13.6 |

We had guessed that the slow store's time was simply doubled. Most of it was waits in turn that 0.3.0 had too, each of which the look had lengthened.

## A store that comes and goes

Can a wrong store that takes just one put be noticed? We tried again to refute "no".

- A third request does it for one visit: put, look, and then read the put back. The read can pass wrongly only in a second visit. Anchors are put that way. But an address that changes twice within
  a round trip can do so four times, and then any series of requests about one key each is fooled: those about the new key go to the wrong store, and the rest to the right one.
- The listing is about two keys, so it is proof against any timing. But stores list late or blank, so it can never be required, and it does nothing for reads, packs or bodies.

We concluded that the whole kind has no fix. A model that had written none of this then tried to refute that, **and did in part.** The argument covers requests about one key, but a multipart upload is a second thing
that a request can name, and it lives in one store.

1. Ahead of time, begin an upload for the slot's key.
2. Copy the anchor into it as a spare part. That succeeds only in a store that has both the upload and the anchor.
3. Send the slot as a part, and complete the upload with only that part, and `If-None-Match: *`.

It was tried with boto3 on MinIO of 2025-01 in memory, with each of the four requests sent to the right store or a wrong one.

| Trial | Result |
| --- | --- |
| The wrong store is another server, empty or an old copy | All 15 routings that touch it fail, for each of the two |
| The slot has been sealed | The completion is refused, so the fence holds |
| Only the bucket's folder is swapped, under a running server | **The completion succeeds in the wrong folder.** MinIO keeps uploads outside it |
| MinIO's CPU for a slot of 8 KiB, in three runs of 400 on a busy machine | 7.5, 5.5 and 4.3 ms, against 3.9, 2.7 and 2.5 for a put and its look |

So a proxy that changes stores can be defended against, whatever its timing, and a folder that is swapped and put back can't. It is not built. Every put would be four requests that providers bill as puts, two of them in turn,
which gives up the round trip that the listing won. The fence would also rest on a conditional completion, which we have tried on no other store. Since a fix exists for the likelier form, a store that comes twice during one write is a known issue, and no assumption.

The read-back [is built](bugs/store-that-comes-and-goes.md), and closes a single visit of either form.

## Generations

A restore draws a folder, and the bucket's `identity` names it. Release 0.3.0 can't open that `identity`, so it refuses to start there, and a 0.3.0 process that still runs
writes beside the folder. A first start draws none: its layout stays that of every existing bucket, and of every operator's scripts.

A process that misses its anchor waits, and doesn't end. If it ended, its supervisor would start it again, and it would found a new, empty cluster on the empty bucket.
One that does start there can't tell that from a first start. So until its cluster has a tenant, it starts over when another cluster's `identity` appears. It replaces its own program for that, since
the generation, its mark and all that it has heard may differ, and it may have no supervisor.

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

## What no design can notice

A process acts on its memory, its disk, the messages that it gets and the store's answers. If those are the same in two histories, so is what it does. The promises assume away just these two cases.

**A copy that lacks nothing.** In one history the store moves, whole, to other machines behind its address, as replicated stores do. In the other the same copy is made, and the original comes back later.
They are the same until it does. Writes must be confirmed in the first, so they are in the second, and the original lacks them.

**An old copy that nobody present can tell.** In one history the cluster loses power at time T, and some machines never return. In the other it goes on, and the bucket is then replaced by a copy from T, while every process and disk that has seen
anything later is absent. Those present know nothing from after T in either, and the files and their dates are the same. "Saved" promises service from the bucket alone in the first, so they serve in the second, after whatever
finite wait the design has. Ours is 3 s, which this argument does not justify: one who knows better and comes after 4 s would be heard by a design that waits 5 s. A second store would be one more party that remembers, and the same holds while it is absent or wound back too.

## What still slips

A model tester stalled a process by diverting one anchor's put, so a new anchor is read back.

- A wrong store that takes a put and its reading back, but not the look between them.
- A process that has not used the bucket since a copy was made believes that copy, if [no other objects in time](waiting-for-an-objection.md#what-still-slips).
- A put that is under way as the original comes back lands there, even if its sender had been working in the copy.
- If no request fails as the real bucket comes back, those that a cluster founded on the empty one has under way land among the real files. A generation at every first start would close that.
- A proxy that sends each request of one connection to either of two stores. That is two stores, and can't fence.
- A process of 0.3.0 confirms writes into whatever it finds.
- A hint can come from a wrong store for up to 5 s, as a stray 404 can. One of them is the reading of `-sealed`, the second fence on a store that ignores conditions, which an old copy shows as open.
