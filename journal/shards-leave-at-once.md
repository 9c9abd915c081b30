# Shards that leave at once

## The problem

A group left its owner only when all of its objects were at rest. So a planned move was worse than a crash. With payments that wait for a webhook, a drain stalled buyers for 8 s, where a crash takes 3.
In an opening, 47 heirs waited 3.2 s for one swamped owner, and a move off a slow machine held its calls for 10.7 s. The balancer could not avoid slow machines while moves cost that much.

Shards that left ahead of a payment, in parts, had been built and removed. A shard with a payment still had to wait for it, and new calls bring new payments.

## The design

All of the storage moves at once. Instances that are running stay behind as *stragglers*, send their commits to the heir, and wait at its gate. Each then [leaves by itself](leaving-one-by-one.md).
docs/internals/stragglers.md has the protocol.

| Option | Verdict |
| --- | --- |
| Keep the busy objects' storage on the old owner, as exceptions | Not built. One shard would have two logs. Settling, merges, the sweep, traces and backups know only shards, and one miss would lose writes silently |
| List only the objects that have work | Not built. Only the swamped process knows which those are |
| **Move all storage, and list every open object** | Chosen. A model of one object, three nodes, two moves, two faults and two calls holds in 2,764,388 states |

Building it changed the model's design in five ways.

| The model | As built | Why |
| --- | --- | --- |
| Each straggler has a queue, and is dropped by itself | A shard's stragglers are one *party* | A process's output must ask about all of its stragglers. With 10,000 idle carts that is 256 numbers in one message |
| A stream, whose breaking drops the straggler | Numbered deeds in messages that may be repeated | The transport and the simulation already had such messages. A reset connection then cuts nothing |
| The heir tells the old owner how many commits it saved before its own release | The count is in the estate | The old owner simply sends the next owner all that is unconfirmed, and a second move needs no message |
| One answer, once the commits are saved | A round is answered when it is queued, and a watch when it is saved | With one message on its way, a commit would wait for the put before its own. With several, they could pass each other |
| A drop needs no record, and the heir's death drops all | The heir logs its list and its drops | [Its death restarted healthy processes](bugs/heir-takes-neighbours.md) |

The list could have come from the old owner, in a message. But an heir would then wait for a node that may be why the shard is moving. A file beside the estate would cost every failover a "not found", which a node doubts 20 times. So it is in the estate's own frame.

## How it could break each invariant

The second column was reasoned out before the code was written, and the third was added with the simulation.

| Invariant | Danger, and what prevents it | Broken variant |
| --- | --- | --- |
| The gate | A straggler answers once the heir has its commit. It waits for the heir's gate | `passes-on-receipt` |
| | Its process sends something that is no one object's. That asks every party that the process can run | `process-asks-no-heir` |
| | Its output goes ahead to a neighbour, whose log is saved while the heir's is lost. Nothing goes ahead from it | `one-put-shortcut` |
| | The reverse: it hears of a neighbour's unsaved commit, and the heir saves what follows from that. Its process hears of nothing. If it joins one that has heard, its deeds wait for that batch | `straggler-hears`, `straggler-joins-hearsay` |
| The fence | The heir logs a commit after its own release. Deeds are taken under the lock that queues a release | `takes-after-release` |
| | A commit falls between the release and the party. A grant's commits and its diversion share a lock | None: threads don't race in the simulation |
| No stale output | A read trusts the old owner's lease, after the heir has dropped the party. Each output needs a round that was made up after it | `reads-on-own-lease` |
| One process | The heir opens an object, and then takes the straggler's commit. A dropped party is refused for good | `takes-after-dropping` |
| | The heir drops a party, writes, and dies, and the next heir lists it again. A drop is saved before its objects are opened | `list-outlives-seal` |
| At most once | A round is sent twice, or to two owners. Deeds are numbered, and the estate has the count | The history's check for a write that ran twice |
| Only saved records | The heir adopts from a notice. It does so only once the map names that estate. It confirms nothing before both its adoption and its note are saved | |
| | The sweep deletes a pack from which a straggler is still being restored. Its node pins that, as before | A test of storage |
| Absence | A list is lost, or ignored since its shard is damaged. That only drops its parties | `heir-ignores-list`, `second-move-forgets`, `settlement-forgets-list` and `checkpoint-forgets-list`, which fail as work cut for no reason |
| Changes reach all code | A change waits for silent *owners* only. So each owner names the nodes of its stragglers, and the change then waits for those | None: that is outside the simulation. A cluster test has it |

The model had eight of those thirteen variants. It lacked the three about a process's hearing and its own output, and the two about a dead heir's list.

## The gap

Stragglers' answers pause from the release to the adoption. Counted in the store's round trips:

| | Before | Now | How |
| --- | --- | --- | --- |
| An earlier fold's checkpoint | 0 to 3 | 0 | A release folds by itself. The second of two moves in a row always met the first one's checkpoint |
| Release, pack, estate | 3 | 3 | |
| The leader's decision | 1 | 1 | |
| The estate and the indexes are read, beside the heir's note | 2 | 0 | A notice has the heir read them during the two puts before. The note goes beside the adoption |
| The adoption | 1 | 1 | |
| A straggler's first commit | 1 | 0 | It follows the adoption in the log, so it need not wait for it |
| **To a straggler's first write** | **8 to 11** | **5** | |

"Before" is counted from the code, as a straggler would have met it. A test on simulated time holds "now" under six. An urgent move also skips the ping to the leader, which is one more put ahead of the release.

Two more could go, and were not built. The estate could be put beside its pack, but a leader with an old map follows estates that it finds, and would find one whose pack never landed.
And the heir could log its adoption before the leader's decision is saved, but then two nodes could each hold that epoch.

## What went wrong

- **A bulk writer could starve other parties.** A full round left the rest out, and each heartbeat put them in the same order again. With an heir that had no room, they would have been dropped as silent. Found by reading. Now every party is in every round that it is due for.
- **Rounds were sent as fast as they were answered.** A process's output with 256 parties took 290 µs of CPU at the two ends together, and a lone straggler's 6 µs, without the network. A process whose shards had gone to 47 heirs would have sent 47 messages for each call between its objects, on the node that was swamped. Rounds now have a pace.
- **A slow note looked like a dead heir,** since the first round waited for it. It is now answered "not yet".
- **A witness for stragglers' calls,** as stateless code needs without a lease, was tried in the simulation. Asked for each call in turn, it held calls for 1.4 s in a rolling restart. It is not needed, since a change asks the stragglers' nodes.

## The price

- A straggler's output crosses the network, and its process does without the one-put shortcut.
- If the heir dies, the own output of its stragglers' process waits for the failover, though other objects may have made it.
- If the heir lives and can't be reached for 4 s, that process is restarted, with its other objects. Output that may be the dropped instance's can't be told from theirs.
- A store outage of over 15 s between a release and its adoption resets the stragglers. Before, their objects had already left.
- If the heir finds that the bucket has lost a straggler's history, the straggler's files are not used to mend it.
