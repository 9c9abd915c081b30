# Proved deaths

## The problem

Most of a failover is the wait for a lease, 2.7 to 3.2 s. That wait protects reads from an owner that is only paused or cut off. A process that has panicked or been killed answers nothing, so for it the wait is waste.
But **a guess never shortens a lease.**

## What could be proof

| Sign | Verdict |
| --- | --- |
| Its port refuses connections, or its connection is reset | A guess: a firewall or a proxy does the same. The variant `refusal-is-death` gives stale reads |
| A new process has joined under its name | A guess: two machines can have one name |
| A new process has taken the data folder's lock, in the same boot | Not built. Containers share a boot, so a copied folder would pass without a check of the device and inode, and a network file system can lose a lock. It also waits for a restart, 1 s or more, which may never come |
| **A child reads the end of a pipe that the node never closes** | Chosen. Only the kernel that ran the node can cause that, and no disk has a part |
| A parent that waits for the node | Not built. It would also work where the node is a container's first process, but every signal and every tool would then meet the wrong process |

We call that child the *herald.* It has one thread, and sleeps but for a line from the node at each renewal.

## How it could break an invariant

| Danger | Why it doesn't |
| --- | --- |
| The node is paused, or hung | Its pipe stays open |
| The node closes the pipe as it winds down, while other threads answer | That end is leaked on purpose. An `exec` closes it, but stops the other threads first |
| A runtime process outlives the node | Its only ways out led through the node |
| An annex or the kernel still sends an answer | That had passed the gate while the lease ran, so it is only late |
| A put lands after the death | The seal decides whether it counts, and nobody was told of it |
| A straggler's heir is the dead node | A round that it took was taken while it lived. No later one is answered |
| The dead node had stragglers | Its heir drops them at the expiry, as before |
| Something else counts on 3.2 s | A node could already give its lease up, and this takes that path |
| The machine is copied with its memory, and the copy's node is killed | Renewals are numbered, and the copy's herald has an old number. If both run, numbers come twice. The variant `any-herald-counts` gives stale reads |

One case is left. If the original stands still from the moment of the copy, nothing can tell the copy from it, and the copy's herald is believed. An original that wakes within its lease may then serve stale reads.
That takes a resumed snapshot of a running node, which could already do so, and which the manual forbids.

Our first form doubted any renewal that came out of order. Two that are sent together can swap places, which would have cost a crash its proof now and then.

## Measured

In the simulation, with a store that takes 20 ms, these are the least and the worst stall of 12 seeds.

| | The machine is lost | The process crashes |
| --- | --- | --- |
| No scribes | 3.30 to 3.65 s | 0.76 to 0.85 |
| Scribes | 3.50 to 3.89 | 1.04 to 1.12 |
| Scribes, 70 ms from the leader | 3.59 to 4.04 | 1.13 to 1.19 |

A crash leaves no time to [prepare the settlement](settling-ahead.md) or to warm the heirs, so both are in its stall.

On real processes, in the [same runs](settling-ahead.md#on-real-processes) of 02831399, three times each:

| Seconds after the kill | The machine is lost | The process crashes |
| --- | --- | --- |
| Expired | 2.8 to 3.3 | 0.21 to 0.33 |
| 6,000 objects on 18 cores: the first answer | 3.9; 3.9; 3.8 | 1.1; 1.2; 1.1 |
| The last | 4.9; 4.8; 4.9 | **1.9; 1.8; 1.7** |
| The last on 9 cores | 7.6; 7.6; 7.7 | 3.7; 6.8; 6.3 |
| At 5,000 requests a second: the longest stall | 4.9; 4.7; 6.3 | **1.6; 2.3; 1.9** |
| Write p99 in the 8 s that follow | 3.9; 3.7; 5.0 | 0.80; 0.84; 0.66 |

The first 0.2 to 0.3 s includes the rig's own search for the node's children. We guess that the rest is the kernel freeing the node's memory before it closes its files.

A tester who had not written this made 53 faults that were aimed at crashes and preparations, on 4 and 13 nodes, and found nothing. A copy of a machine's memory is tested only in the simulation.

## What is left

- A lost machine gains nothing, and that is the brief's fault. Tests and fleets therefore kill the herald with the node, unless they ask for a crash.
- In a container whose first process is the node, the kernel ends the herald too.
- The systemd unit now has `KillMode=process`, since `mixed` kills the herald at once. That follows systemd's manual, and was not run.
- The herald tries once, and only the last leader that its node knew.
