# Followers: confirming from disks

## The problem

A write waits for a put, and on S3 Standard a put takes 26 ms at the median and 100 at p99. [One round trip](one-round-trip.md) was the floor of that design. A write that needs two commits in turn on different nodes,
as the whole ticket shop's do, can't meet 100 ms at p99 there. Cloudflare, celld and Rivet all confirm on disks. A study had simulated both designs for 300 nodes, and model-checked the protocol:

| Write p50/p99, simulated | MinIO | S3 Express | S3 Standard | Puts a second |
| --- | --- | --- | --- | --- |
| The first of two scribes | 23/51 | 28/57 | 94/199 | 1,950 |
| Two of three followers | 12/41 | 12/41 | 12/41 | 750 |
| Two of two, with no fallback | 14/130 | 14/130 | 14/130 | 750 |

Followers give up three promises, so they are off by default. With them off, 60 seeds of the simulation took the same 11,127,488 steps and 1,085,579 store requests before and after the change.

## How it could break each invariant

This was worked out before the code was written.

| Invariant | Way | Answer |
| --- | --- | --- |
| The gate | A follower answers before its sync, or one answer confirms | Flaws `follower-answers-early` and `one-follower-confirms` |
| | One process is in a roster twice, as its old and its new incarnation | It answers only as its present one |
| | A sync fails, and a later one succeeds without the lost pages | A new file is written from memory |
| The fence | A follower answers after its copy was read | A stream is closed before it is deposited. `ended-stream-answers` |
| | It restarts and forgets that, or a late request opens the stream again | Only the opening process takes batches, and it picks the number |
| | An operator accepts a loss while a cut-off owner and two followers go on | With no lease the owner must still read its mark in the bucket |
| | A release is confirmed by followers | It is not sent to them, as it is not to scribes |
| No stale output | A read with no lease is proved by an earlier batch | The gate is unchanged |
| One process | Stragglers' deeds are confirmed by the heir's followers | They are records of the heir's batches, and the settlement has them |
| Only saved records count | Two settlers, or two heirs that mend a loss, see different deposits. One object then keeps an unconfirmed commit that followed from another's, which is dropped | The first to have enough saves a create-only `tail` |
| Absence is no evidence | A silent follower, or an empty disk, is taken to have had nothing | Only a deposit is a vote. `silent-follower-is-empty`, `one-vote-too-few` |
| | An old or damaged disk votes | The roster notes how far each journal went. `old-disk-votes`, `damaged-journal-votes`, `last-vote-unawaited` |
| | A follower drops a stream because the map lacks its owner, and the map is an old copy | It drops only what the bucket has. `stream-dropped` |
| Backups | A backup reads the log, which is a second old | It waits for a segment that was cut after it began |
| Jurisdictions | A journal is on a disk outside one | Followers are chosen among the same neighbours as scribes |

## The settler asks nobody

The study had the settler find each stream's node, fence the stream and read it. We first planned that too, and listed what it needed: a transport in the settler, in every heir that mends, and in `backup`;
a search by stream, since a restarted node has another name and address; a restarted node that answers before it joins; and a rule for when a follower may drop a dead owner's batches.

Turning it round removed all four. **The follower closes the stream and puts it in the bucket.** It does so when the map shows the owner as expired, which is when the settler starts, so the two overlap.

- A fence is safe at any time, so it need not follow the seal. Only the reading of the roster must.
- Too few deposits look like any missing file. So barring, mending when the disks return, `accept-loss` and `verify` needed no new code.
- A stream that is silent is deposited too, so there is no message to close one, and a dead owner's writes reach the bucket with no coordinator.
- A follower that drains deposits everything, so its disk can be thrown away.

The cost is three small puts whenever a roster ends, and that a follower must reach the store for its vote to count.

Two more departures from the study:

| The study | Built | Why |
| --- | --- | --- |
| A stream is in order, with no gaps | Each batch is counted by itself, as scribes' are | All but one deposit still have every confirmed batch between them, and the courier needs no queue or resend |
| A preallocated journal of 256 MiB | A file that starts with every stream, and is replaced after 8 MiB | A follower holds a second of about three owners. There is no ring to wrap, and old data leaves the disk |

## What is left open

A disk that goes back no further than its owner's last saved segment, which is under 2 s on a healthy store, looks sound. A confirmed write is then lost in silence if its owner is dead, its other copy stays away for over 5 s, and the third follower never got it.
Asking for all three whenever one vote is from a disk would close that. But then a loss of power with one dead disk would block objects until an operator acted, and that is the likelier event.

There are no zones. The study's figures for a region of 100: 3, 10 or 33 random nodes lost with their disks block 0.002, 0.2 or 8 nodes' shards.

## What the tests found

The study's unsafe shortcuts, in the simulation. Each is seeds that failed, of those run:

| Shortcut | Scene | Caught |
| --- | --- | --- |
| Answering before the sync | `power-loss` | 11 of 16 |
| One answer confirms | `best-copy-late` | 6 of 24 |
| One vote too few; silence is empty; the shortest copy | `best-copy-late` | 3, 3 and 8 of 24 |
| Dropping a stream by age | `best-copy-late` | 24 of 24 |
| An old disk votes; a damaged one | `spoiled-disks` | 8 and 2 of 12 |
| No wait for the last vote | `disk-barely-old` | 19 of 24 |
| Reading without a fence | `only-followers-left` | 14 of 24 |
| A roster that is used before it is saved; the old one counted; one without the batches | `followers-among-faults` | 1, 4 and 36 of 150 |
| The roster read before the seal | `followers-among-faults` | 8 of 150 |
| Trimming what is only confirmed; only being put | `followers-among-faults` | 80 and 34 of 150 |
| A read proved by an earlier batch | `followers-among-faults` | 0 of 150. It is the gate's own rule, and the usual runs catch it |

An empty disk that votes is the same variant as silence. Reopening a stream after a restart has no variant, since a new process has no way to take an old stream's batches.

- `follower-answers-early` was not caught in 24 losses of power at random moments. The scene now cuts the power just as a write is confirmed.
- The first test on real processes never got its writes back. The journal's folder was named by the store's address, as the node's note is, and the restarted node reached the store by another. It is now named by the cluster alone. The simulation has no folders.

Of 2,400 seeds of `followers-among-faults`, one never got a leader again. Its only coordinator was paused as it started, across two swaps of the store, and no follower had a part. That is open.
150 seeds of the run with wound-back control files passed with followers turned on by hand. [Real losses of power](followers-and-power.md) lost nothing.
With every disk gone, `verify` named the cause, and `accept-loss` worked after 72 s. It served 180 of 186 confirmed writes.

A model tester of followers then found three faults, each in a bound that we had stated and not enforced:

| Find | Our wrong guess | Mend |
| --- | --- | --- |
| **A snapshot that was 3.2 s old voted, and 3 confirmed writes were lost in silence** | That a segment notes each journal every second. A quiet owner cut none, and kept its roster for 5 s | An owner with followers sends empty batches. The scene now has quiet owners, and `quiet-owner-notes-nothing` |
| On a narrow link, losing all disks cost 13 s of writes, and not 5 | That a late segment counts as failing. It doesn't while its bytes move | The bound goes by the age of the oldest unsaved segment. Only the tester's rig shows this, since the simulation has no bandwidth |
| On two machines of three nodes, an owner took two followers on its own machine | That one candidate from each other host was enough | Other hosts take turns, and the owner's gives one at most |

We ran the five tests on real processes twelve times, three at once on four cores of a machine at load 70 to 130, as debug builds. Four of the 60 failed, all with clients refused as overloaded for over 20 s and none with a wrong answer.
One of those was after followers had been turned off again. The suite gives each of them eight cores.

## Both designs

One release build, from before those three mends, with and without `--followers`. The two clusters ran at the same time on 12 cores each of an idle machine of 32 AMD EPYC cores, and changed sides between runs.
S3's delays are a mock's: Standard puts in 26/100 ms and gets in 15/60, and Express in 6/12 and 4/8. No MinIO synced. Twelve nodes had 96 shops, and scribes by default. No answer was wrong.
[Benchmarks](../docs/internals/benchmarks.md#followers) has every run's latency. Beside those:

| | Default | Followers |
| --- | --- | --- |
| A save's mean on Standard, Express and erasure, in calm runs | 41, 13, and 25 to 56 ms | 1.5 to 3.2 ms on all |
| Cores of the nodes' own processes: twelve on Standard | 2.37, 2.43 | 2.61, 2.71 |
| The same: the whole shop on three | 0.92, 0.92, 1.35 | 1.39, 1.41, 2.06 |
| The erasure-coded MinIO's cores | 1.8 to 2.2 | 0.3 to 0.4 |
| Write p50/p99 on a store with no delay, three nodes | 6.7/13 | 7.8/14 |

- **The target was write p99 within 100 ms for the whole shop at 1,500 a second on Standard. Two runs met it, at 26 and 31 ms, and one missed, at 110.** We did not trace that run. With three nodes both followers must answer, so a stall of either costs a wait and a put, and the study's 130 ms for two of two is of that kind.
- Followers also meet 100 ms on the erasure-coded MinIO at 900 a second, which the default misses.
- In the first round the host held the machine's cores back for 20 s in all. Twelve nodes on Standard then had a p99 of 1.3 s with followers, and by default were overloaded, with 874 requests given up.
- The disk synced in 0.18 ms, and there was no network. So these are the least that followers can cost. The study puts 5 ms syncs at 28/58 ms. Neither a slow disk nor a fleet was measured.
- A simulated failover takes 4.0 s, and 6.4 s when two of three nodes go.

Followers win on every store that has a delay, and lose a millisecond on one that has none. They stay off, for the promises.
