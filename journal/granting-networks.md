# Granting a private network to one tenant

## The problem

A tenant whose database has a private address needed `--allow-outbound`. That opens the network to every tenant, and takes a restart of every node.

## The ways

Only the last was built, so there are no figures to compare.

| Way | Outcome |
| --- | --- |
| A tenant's name in the flag | Each change is a roll, nodes can disagree, and a new tenant with a deleted one's name would inherit its network |
| A grant in the catalog, checked as a connection is made | A kept-alive connection or a database's pool stays open under traffic, so a revocation might never take effect |
| The same, and a revocation stops the tenant's processes | That resets its objects, and misses Hyperdrive, whose connections are the node's |
| **The same, checked at each write too** | Chosen. Every outside connection already asks a brake before it writes. Only those that need a grant pay for the check |

`--allow-outbound` opens the cluster's own machines if they lie in its network. A grant does not, since nodes and the store usually share a private network with the database.
A grant of one address does open it, for a database on a node's machine. The flag is unchanged.

## What it does not do

- A grant has no ports.
- A connection whose grant has gone can still be read until its next write.
- A node that is cut off learns of a revocation only when it hears of other changes.
- A restored cluster has the grants of its backup.
