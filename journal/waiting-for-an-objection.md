# Waiting for an objection

## The problem

A process that starts or wakes on an old copy of its bucket can't tell, until one that knows better [objects there](swapped-stores.md#those-who-cant-be-told). That takes up to 2.6 s in the control bucket and 5 s in a log
bucket, and [writes were confirmed meanwhile](bugs/first-to-meet-a-copy.md).

## The ways

| Way | Outcome |
| --- | --- |
| Wait after every start, pause and outage | Not built. A process can't tell its own cut from an outage, so every outage would be 3 to 6 s longer |
| Wait unless a leader has just handed on its anchors | That covers every node that joins or wakes in a sound cluster. But no grant is made in an outage, so the leader and everyone else would wait after each |
| The same, and a leader keeps its trust through an outage whatever it hears | A leader and a node that are cut off together vouch for each other. It lives on as the broken variant `no-roll-call` |
| The same, if it still hears those whom it heard when its log last grew | The first form. A second model found in review that a standby which is cut off well before the outage is forgotten, and then takes over. It is the variant `roll-call-forgets` |
| **The same, and every standby of its term** | Chosen. A standby that has gone for good costs a wait after each long outage, until the next term |

The wait is in the log's writer, between a put's answer and its counting as saved. So it covers owners, scribes and the leader at once. A standby also claims no term without trust, since its log would stand still.

## How it could break each invariant

| Invariant | The danger | What is done |
| --- | --- | --- |
| The gate | A slot lands in the copy, the original comes back, and the process then gets its trust | A put that was sent before trust came is read back |
| | The store that was watched is not the one that is then used | The watch begins by putting an anchor, which each later look needs |
| The fence | A slot that waits is taken for lost, or a seal is missed meanwhile | The slot stays the writer's own and pending. A refusal is not delayed |
| No stale output | A woken owner reads with no lease | That needs a saved slot, which waits too |
| | A node gets its trust from a leader in the copy | A grant needs a saved slot of the leader's. Its other answers give trust only if it was itself in touch within 3 s |
| | An answer from before a pause is read after it | Trust counts from when the question was sent |
| One process, at most once | None. No call is sent again, and a wait only delays an answer | |
| Only saved records count | A process takes an anchor in a copy, and can't go back to the original | It takes the watch's anchor only at the end, and puts no other without trust |
| Absence is no evidence | That nobody objects is just such evidence | It only ends a wait that was not there before. The store must answer throughout, since nobody can object in an outage |
| Available | The wait passes for a failing log, and gets its node deposed | The slot is reported as pending |
| | A leader of 0.3.0 hands a standby no anchors | The standby watches once, as it starts, and then keeps its trust by its looks |

## A short pause

At first only an absence of 7.5 s cost trust, since a node at rest with no leader looks only every 5 s. A model tester then paused a node for about 6 s. In 3 of 4 runs it took an anchor in the copy, and its objection later
stalled the original until it was restarted. The wait had not brought that in: without it, a process puts and takes an anchor wherever it wakes, after any pause of 5 s.

| Way | Outcome |
| --- | --- |
| Forget that anchor once the original is back | Not built. The log may have confirmed slots in the copy, and would go on past a hole |
| Lose trust after 3 s, always | Not built. Every node at rest would have to look more often while there is no leader, and a slow store would keep costing trust |
| **Lose it after 3 s only if the newest anchor is overdue too** | Chosen. With a fresh anchor, the next look shows an old copy anyway. A process that runs always has one, or is in touch. It costs no request |

An answer that took over 3 s to be read gives no trust back, since it may be from before such a pause.

## What still slips

- Nobody who knows better meets the copy in time: all are dead, paused or cut from the store. That is the assumption in the promises.
- An absence of under 3 s costs no trust. With no leader, the anchor may be 5 s old as that begins, so a copy of up to 8 s can pass for the original.
- A leader that has watched the control bucket for 3 s gives its nodes trust in their log buckets too, where a node at rest may need 5 s to object. That takes a leader and an owner that were away together and not replaced.
- A whole cluster that is cut from the store, and replaced by processes that it never heard, keeps its trust.

These were found by reading, and have no tests.
