# A deleted tenant's data stayed in a pack that two nodes shared

**Found by** a model tester of tenants' isolation.

**How it showed.** After a node had joined, 4 of 4 deleted tenants' data was still in the bucket three minutes later, with no end in sight.

**Cause.** A move leaves two owners with one pack. The deleted object's owner rewrote its part. The other kept the file for its own shards, and rewrote it only if over half was waste.

**The fix.** A node rewrites every pack that holds shards it doesn't own, at the rate for erasures. Rewriting only after a deletion was rejected: an heir loads only its own
part of an index, so it can't tell whose data the rest is, and a restarted node doesn't know what was deleted.

**Test.** `a_deleted_namespace_leaves_a_pack_that_another_owner_shares`. In the tester's run the data was gone after 63 s.

**Cost.** After a move or failover that splits a pack, each side copies its part once, at 4 MiB a second.
