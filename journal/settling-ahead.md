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
