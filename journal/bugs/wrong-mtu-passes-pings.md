# A node that lost large packets kept its shards

**Found by** a model tester of faults (`large-packets-lost`). On 0.3.0 the case passed, as the node owned nothing. With a group width of 256, objects stalled for 55 s of a 60 s fault.

**How it showed.** The node was sealed for its stalled log, joined again, sat out its hold-off, was filled, and then stayed `serving` to the end.

**Cause.** The write test, the empty slot that a slow restore writes, renewals and pings all fit one packet. We infer that its restores hung, so that it never had a large put to fail.

**The fix.** Pings between nodes carry 2 KB that don't compress, so the link counts as down and the rule for cuts does the rest. The padding follows the record's CBOR, where 0.2.1 doesn't look either.
We did not enlarge the write test: its keys are shared, and on MinIO [a half-sent put holds its key](half-sent-put-holds-its-key.md), which would block the leader's own probes.

**Test.** `a_node_that_loses_large_packets_loses_its_shards_and_is_not_ready`. In the case the longest stall is now 4.0 s.

**Cost.** About 12 KB a second from each node.

**On the leader's path to the store,** which a second model tester tried, a dead node's log was never settled, since no node was asked in a cluster of one region. A settling in the control bucket that takes over 3.2 s is now
offered to the nodes too, and so may be done twice. The test is `a_node_settles_for_a_leader_that_cannot_read_a_dead_nodes_log`.

**Not covered.** A path that loses large packets only between a node and the store, or only those over 2 KB.
