# Ordinary objects wait for a node of a jurisdiction (open)

**Found by.** A model tester with a record of requests under faults.

**How it showed.** Both nodes of a region declared `eu`, and both were killed. Objects of a tenant with no jurisdiction were still away after 40 s, though a healthy node stood in
another region. With no object in `eu` they were back in 7.2 s. The same happened when the dead node declared `us` and `fedramp`, and the survivors one each.

**Cause.** A node has one log for all its shards, and only a node with all of its jurisdictions may read it (`coordinator/src/settling.rs`).

**Fixed for the second case.** Placement kept only a jurisdiction's last node clear of other objects. It now keeps clear any node whose jurisdictions no other has all of, and of
the jurisdictions' own groups too if another node can hold them. Test: `a_node_whose_log_no_other_may_read_holds_only_what_no_other_could`. The cost is that such a node may stand idle.

A review also asked whether the rule for nodes that keep pausing could seal a jurisdiction's only node. It could, and turned objects that served between pauses into objects that waited for
the same node to join again. Such a node is no longer sealed for that: `a_jurisdictions_only_node_is_not_sealed_for_pausing`.

**Open for the first case,** where all the nodes are lost together or there is no other. `the_logs_of_a_jurisdiction_that_loses_all_its_nodes_wait_unread` forbids any outside read of the log, and the test below has both
kinds of object on one node, so only a log for each jurisdiction could pass both. No write is lost, and the objects serve once such a node joins. Two ways were weighed, and neither was built:

| Way | Why not yet |
| --- | --- |
| Let any node read the log after a wait | It brings back the breach that the wait was added to close |
| A log for each jurisdiction on a node, or no ordinary shards on such nodes | The first changes the fence. The second leaves a cluster whose nodes all declare one with no home for other objects |

**Test.** `placement::ordinary_objects_fail_over_when_a_jurisdiction_loses_all_its_nodes`, an expected failure.
