# Usage is kept as running totals, and a quota's verdict in the catalog

**The problem.** A model tester who ran Leasehold as a platform team could not bill a tenant. Requests and CPU time were counters in each node's memory, nothing counted storage or egress, and nothing stopped a tenant from filling the bucket.

The ways below were weighed on paper, and only the chosen ones were built.

## Keeping counts

| Way | Why not |
| --- | --- |
| Save each count with the request | Exact, but a read would wait for a put |
| Nodes send differences to an object for each tenant | It would be backed up and fenced. But each tenant that is only read would then write, fold and merge for ever, and a repeat needs a sequence number for each sender |
| A keeper for each tenant, as the logbook has | Puts grow with tenants: 1,000 a second for 10,000 |
| **Each node overwrites one file of totals for the hour** | Chosen. 300 nodes make 30 puts a second, and a repeat is harmless |

The first form kept them all in the control bucket, which would have had every region write to another. Each log bucket now has its own, and a report adds them up.

A month of 300 nodes would be 216,000 files, so old hours are summed. One file an hour would have a tenant's report read every tenant's month, and one for each tenant would bring the puts back. Sixteen lie between.

In the browser's test, on a store with 200 ms added, one tenant's month never showed. It read 8 hours at once, and the console waited only 10 s. It now reads 64, and the console waits.

Egress is counted on bodies and not on connections, since a load balancer sends many tenants' requests down one. A WebSocket has its connection to itself, so it is counted there.

## Measuring storage

| Way | Why not |
| --- | --- |
| The lengths of packs | They hold overwritten data until a merge, so a delete would not make room |
| A running total, moved by each commit | It must be handed from owner to heir, so checkpoints change, and any error stays for good |
| Ask each partition for the sum of its large values | It restores cold partitions, of up to 10 GiB, only to count |
| **Walk the indexes, and list the folders** | Chosen. It touches no write, and each measurement starts afresh. It is paced by the number of objects and not by the time it took, which a failover would stretch |

## Refusing

An exact quota would have each write reserve room from one place. Here the verdict is a flag in the catalog, which every node already follows and which outlasts any node. The price is the overshoot of one round.

The limit on a tenant's share of a disk already undid commits that lengthen a file, but it spared databases under 64 KiB. A quota can't, or a tenant could add small objects without end.
It must still spare the commit that ends a `deleteAll()`, since refusing that ends the process and undoes the delete.

Two things would have kept a tenant over its quota whatever it deleted. Sixteen partitions keep up to 128 MiB of free pages, and an upload that is refused only at its end leaves files behind for a while.
So partitions give their pages back while the tenant is over, and an upload is refused before its first byte.

We took workerd's files to shrink when rows are deleted. They don't, and the first test waited in vain for its tenant to come back. The indexes know only a file's length, so free pages count, though they can be filled again.
Leaving them out needs each database's first page, or their number in its head.

A model tester found its counts exact through three restarts, and all growth refused. It also found a row with no name, from the node's checks of itself, and that `storage.delete()` is refused in an object that has only SQL tables, which is still so.

No invariant rests on any of this. A blank listing of a folder can lift a quota until the next listing, and can't impose one.
