# A leader on a lossy link deposes healthy nodes

**Found by** a model tester of faults (`lossy-leader-deposes-healthy-nodes`).

**How it shows.** The leader's link loses 30% of its packets. It expired one healthy node, sealed its log over the same link in 6 s, and that node's objects stalled for 9 s. In the simulation, 11 seeds of 12 depose a node.

**Cause.** TCP's back-off holds one node's renewals for over 3.2 s while the others' arrive. To the leader that is one dead node.

**The fix.** Each renewal now names the peers that have just answered a ping to say that they are well. A silent node keeps its shards for up to 30 s while a peer says so and none says otherwise. It serves them without a lease.
A node is well only if its log saves, its disk works and it hears its neighbours, so one that has lost the store too is still replaced. So is one with shards to hand over, which needs the leader.

We first meant to relay renewals through peers. But a node would then hold a lease while its releases and commits, which go direct, could not arrive.

**Test.** `a_leader_on_a_lossy_link_deposes_no_node`.

**Cost.** A node that has lost only the coordinators keeps its shards for 30 s, not 3.2, and each read there waits for a put. Its objects no longer stall at once for a failover.
