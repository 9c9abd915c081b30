# An heir's death reset objects on healthy nodes

**Found by** a model tester of moves, before any release had it.

**How it showed.** After a node joined, one open event stream kept its object behind as a straggler. The heir was killed 20 or 50 s later. All 30 objects that had never moved lost their payments and sockets. Without the stream, none of 16 did.

**Cause.** An heir could drop a straggler with no record, so a dead heir's estate could list none. The straggler's process then had output that might be stale, and was restarted.
The design had accepted that as a price, but the manual promises that other objects keep serving.

**Fix.** The heir logs its list, each round's count, and each drop. Its settlement lists what is left, and the next heir takes the commits that were unconfirmed.
The old owner now waits 6 s for a silent heir, so that the failover comes first.

Resetting the straggler alone was the other way. But what it had already written to its process's sockets can't be told from its neighbours' output, and its own work would still be cut.

**Tests.** `no_write_or_work_is_lost_when_a_stragglers_heir_dies` on real nodes, and the simulation's scene `heir-dies`, which two broken variants fail.
In one run of the tester's script on a debug build, none of 18 unmoved objects lost a payment, a socket or a call. The slowest call took 2.7 s.
