# Wiring a node's parts

## The problem

Nine dependencies were set after their users had been built, each through a `OnceLock`. Every use needed a branch for "not set yet", and the right order was
written nowhere. With no list of the cluster's hosts, for one, the outbound guard took the cluster to have none. The node also joined before its test write, so one that could not save a commit
could be given shards first.

## What we chose (330e8dc)

| Dependency | Now |
| --- | --- |
| The cluster's hosts, the collector, the neighbours that have code, and D1's code | Arguments. They only needed the member to exist first |
| The member's usage report, and its two notices of a move | One `Workload`, given to `Member::join`. A member is built first, and joins last |
| Bindings, and the hosts that the cluster serves itself | One `Backend`, given to `Incoming::serve` |

The last is a true circle: bindings run processes, and processes call bindings.

| Option for the circle | Verdict |
| --- | --- |
| `Arc::new_cyclic` | Not built. Its constructor can't wait, and starting a node runs trial processes |
| Send each request from a process over a channel | Not built. It adds a hop to every call on a binding |
| **Send each new process's listening sockets over a channel** | Chosen. It is one message for each process, and early connections wait in the kernel instead of being refused |

A node now joins later by the time of one trial process. That was not measured.
