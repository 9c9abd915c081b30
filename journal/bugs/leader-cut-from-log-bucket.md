# No failover while the leader alone was cut from a log bucket

**Found by** a model tester with a cluster of two stores. 0.2.1 has it too.

**How it showed.** A region's bucket dropped the leader's packets only, and an owner there was killed. Its objects stalled for the whole cut of 50 s.

**Cause.** A silent node is expired only while its bucket takes writes, and only the leader's own write counted.

**The fix.** If that write has not landed in 1 s, the leader asks a sound node of that bucket to make one. A settling that is not over in 1.2 s is offered to such nodes until one has done it.

**Rejected.** Taking the other nodes' renewals for proof: an idle node reports no lag while its bucket is down. Resigning: with the bucket really down, the coordinators would take turns for as long.

**What the fix broke.** At first the node was asked after 0.25 s, and its write counted as a brisk probe. That hid a bucket that lost a third of its answers, and a model tester saw 12 healthy nodes deposed where it had been 1.
The test is `a_log_bucket_that_fails_the_leader_and_one_node_deposes_nobody`.

**Test.** `a_dead_node_is_settled_though_the_leader_alone_is_cut_from_its_log_bucket`.

**Cost.** One new control message, which is sent to no node of 0.2.1. A slow settling may be done twice.

**Still open.** If the dead node was its bucket's only one, nobody can be asked, and its objects wait for the whole cut.
The test is `expected_failure_a_buckets_only_node_is_settled_though_the_leader_alone_is_cut_from_that_bucket`. It also requires that the node is settled once the cut ends.
