# A busy `leasehold dev` reset its objects for nothing

**Found by** `differential::objects_on_one_node`, which failed now and then on a busy machine, and traced by a model tester.

**How it showed.** An object lost what it held in memory, or streams failed with "reset because it moved". It came just after the change to pending work, which was the first suspect.

**Cause.** With the leader's log at `info`, on one core and on three, each failure followed `moving shards reason=Split`. The suite filled its node's cores, so the leader spread the tenant over the other nodes, which run on the same cores.

**Fix.** The coordinators of `leasehold dev` move nothing for CPU. The test is unchanged.

**Test.** `a_busy_group_stays_whole_among_nodes_that_share_their_cores`.
