# Settling ahead, and what else follows an expiry

## The problem

[At full size](the-full-size-table.md) a dead node's objects stalled for 5.3 to 5.9 s, where the target is 4. It was expired at 3.12 s, sealed at 3.80, and its heirs first answered at 4.25 to 5.49.
The lease sets the limit, at 3.2 s. We guessed that the leader's distance from the log set the seal's 0.68 s.

## The count

A neighbour of the dead node already did the sealing, so the guess was only partly right.

| After the expiry | Round trips | Now |
| --- | --- | --- |
| The leader dials the neighbour: TCP, TLS, and two for the greeting. Its connections to nodes close after a minute unused | 4 between regions | Ahead |
| It asks, and is answered | 1 between regions | 1 |
| Finding the end of the node's log, and sealing it | 4 or more to the store | 3 or 4 |
| Its last segment, which names the shared logs | 1 | Ahead |
| Finding and sealing those, which are still growing | 5 or more | 2, to check them |
| Their last slots, the node's batches, and a mark. Its checkpoint and tail are read meanwhile | 3 or more | Ahead |
| The pack | 1 or more | Beside the seal |
| The estate | 1 | 1 |

On a store with a fixed delay and an idle region, a test counts **17 before and 7 after.** The dialling is counted from the code: at 70 ms it would be 0.28 s of the 0.68. The simulation has no handshakes, and we have not timed it on separate machines.

## Options

| Option | Verdict |
| --- | --- |
| Seal the node's log during its lease | Built earlier, and [lost writes](bugs/sealed-during-its-lease.md) |
| Cache the store's answers ahead, and settle as before | Not built. Most of the round trips look for what is *not* there, and no cache can answer those |
| Write the estate ahead too | Not built. An estate is a trace, and one of a live owner looks like a control bucket that has gone back in time |
| Write the pack ahead | Not built. No sweep deletes a settler's file while its node lives, so after a false alarm it would keep deleted data |
| **Replay ahead, in memory, and use that if every log is then found to end where it was read to** | Chosen |
| Tell heirs the estate ahead, as a move does | Not built. It would save two or three more |

The neighbour is now the first of three to answer a ping, so that a slow machine seldom gets the job.

## How it could break an invariant

| Danger | Why it doesn't |
| --- | --- |
| The node lives, and confirms more | Its own log has then grown, or a shared log has. The variant `prepared-end-unchecked` loses writes |
| A shared log is sealed while the lease runs | Any settler of another node does that. But on a store that ignores conditions a scribe can write past the seal, so the ends are checked again. We found this on paper, in our first plan |
| That check comes before the node's mark | It follows the node's seal, as reading did. That costs two round trips |
| A "not found" ends a log early, or passes for a loss | The seal then finds another end. A preparation that meets any damage gives nothing |
| A false alarm disturbs others | It costs the scribes' other owners about four puts. So nothing is prepared while many nodes are late |

## Measured

The longest stall in each of 12 seeds of the simulation, on a store that takes 20 ms, with the preparation switched off and on.

| A machine is lost | Off: least, median, worst | On |
| --- | --- | --- |
| No scribes | 3.63, 3.85, 4.02 s | 3.28, 3.54, 3.66 |
| Scribes | 3.74, 4.08, 4.19 | 3.47, 3.79, 3.88 |
| Scribes, 70 ms from the leader | 3.89, 4.16, 4.21 | 3.62, 3.90, 4.05 |

Two tests of lost puts failed, since the settler had read those puts before the store lost them. They now hold its reads until the expiry.
The scene that has shared logs sealed under an owner had to strike 2 s sooner.

## Heirs rewrote what they had just inherited

A study saw heirs write 1 GB of packs in 20 s, while they had 7 cores for a load of 6.9. The manual said that owners copy their part of a shared pack at 4 MiB a second. Two things got round that.

- The merge policy took any pack that was over half others', at once. That rule is gone, and the paced rewriting takes those.
- The pace's credit grew for as long as a node had nothing to rewrite, so an old node had no limit. It now starts with the work.

Ordinary merges are not paced, and an heir has more packs than usual to merge.

## Retry-After

It grows with the time for which a kind of request has been refused, and in a failover refusals begin while the objects have no owner. On three heirs of one busy core, with 4,000 objects, clients were told
at the seventh second to stay away for up to 7 s. Half had their answers at 6.2 s, and the last at 14.6. That time now starts again when a lost node's shards get heirs.

Clients that ignored the header did far worse there, with a median of 17 s, so it must not simply be capped. Those are single runs on a machine with a load average of 100.

## On real processes

Release builds of 16fa4762 and 02831399 took turns, three times each, on an idle machine of 32 AMD EPYC cores. The second has all the changes above, so **no gain here is one change's alone,** but for the settling's time. No answer was wrong.

A node with 6,000 objects of 100 functions is lost, and three heirs take them. The store is a mock with S3 Standard's delays. Clients give an attempt 2 s, and obey `Retry-After`.

| | Heirs of 6 cores: before | After | Of 3 cores: before | After |
| --- | --- | --- | --- | --- |
| Settling, s | 0.60; 0.53; 0.57 | 0.28; 0.27; 0.34 | 0.65; 0.45; 0.61 | 0.30; 0.26; 0.32 |
| First answer | 4.2; 3.9; 4.1 | 3.9; 3.9; 3.8 | 4.6; 3.6; 3.9 | 3.7; 3.6; 3.5 |
| Median | 4.9; 5.0; 4.9 | 4.6; 4.4; 4.4 | 6.1; 4.7; 4.8 | 4.5; 4.1; 4.4 |
| Last | 5.2; 6.1; 5.2 | **4.9; 4.8; 4.9** | 9.3; 7.7; 9.9 | **7.6; 7.6; 7.7** |
| Packs written by then, MB | 0; 47; 0 | 0; 0; 0 | 78; 103; 103 | 85; 103; 50 |

**The target of 5 s is met on 18 cores, narrowly, and missed on 9.** There, half are back by 4.5 s. But attempts that time out at 4 s look like an overload to the door, and a few clients are refused three times, for 1 s each.
The pacing of rewrites shows no gain. This node has only about 100 MB, so we take those packs for ordinary merges of what was inherited. The study's case of 1 GB was not run again.

Five nodes of 4 cores serve 300 shops at 5,000 requests a second, which keeps them 50 to 80% busy, on S3 Express's delays. The one with the busiest objects is lost.

| | Before | After |
| --- | --- | --- |
| Sealed at, s | 3.27; 3.32; 2.99 | 3.25; 3.13; 2.84 |
| Longest stall | 5.4; 6.4; 6.2 | **4.9; 4.7; 6.3** |

**The target of 4 s is missed,** and the ranges overlap. The seal is no longer the cause: 1.5 to 3.4 s pass after it. After a [crash](proved-deaths.md) only 1.2 to 1.8 s do, though those heirs are cold.
So we infer that it is the backlog of the lease's 3 s, with its retries, on heirs that have a third of their cores to spare. We have not traced it.

## Two nodes were expired with no fault

That run's logs are gone, so this is from the code. On its worst machine, work waited 2.7 s for a core *on average.* Two late nodes are not "many" among 300, so they got no patience.

| Cause | State |
| --- | --- |
| A node that had no answer for 0.8 s said hello in place of renewing, even if it had not run meanwhile. The leader doesn't count a hello, so the renewal needed a round trip and several more turns on a core | Mended: a timer's lateness doesn't count. Two waits of 1.8 s with 30 ms between them expired a simulated node, and no longer do |
| A node with a queue measures its load for every renewal, first. With 565 processes that is over 1,100 system calls | Not changed, and not timed |
| A node that waits 3.2 s for a core looks like one that is paused | By design. More patience for one that has reported a delay would lengthen every failover at peak |

## A straggler's neighbours

Their outbound requests wait out a failover of the straggler's heir. We found no way to end that which keeps the gate's promise.

| Option | Why not |
| --- | --- |
| Have the glue say which object sends | A neighbour can read what the straggler left in a module's variable, and tell the world |
| Let a taken round stand for some seconds, as a lease does | It frees a process only until a straggler there commits, and one that is at work does |
| Reset the process when the heir falls silent | That cuts the neighbours' work, to save them 2 s |

The wait is as long as the failover, so it is shorter after a [crash](proved-deaths.md).

## The barrier stays

None of it was deleted. A roll from 6313473 moves shards below format 5, which holds calls, so that use must wait a release. A node with a fault or with no heir [needs it too](stragglers.md#what-is-left), and those cases share all its code.
