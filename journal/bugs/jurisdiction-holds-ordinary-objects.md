# Ordinary objects wait for a node of a jurisdiction (open)

**Found by.** A model tester with a record of requests under faults.

**How it showed.** Both nodes of a region declared `eu`, and both were killed. Objects of a tenant with no jurisdiction were still away after 40 s, though a healthy node stood in
another region. With no object in `eu` they were back in 7.2 s. The same happened when the dead node declared `us` and `fedramp`, and the survivors one each.

**Cause.** A node has one log for all its shards, and only a node with all of its jurisdictions may read it (`coordinator/src/settling.rs`).

**Fix.** None yet. No write is lost, and the objects serve once such a node joins. Two ways were weighed, and neither was built:

| Way | Why not yet |
| --- | --- |
| Let any node read the log after a wait | It brings back the breach that the wait was added to close |
| A log for each jurisdiction on a node, or no ordinary shards on such nodes | The first changes the fence. The second leaves a cluster whose nodes all declare one with no home for other objects |

**Test.** `placement::ordinary_objects_fail_over_when_a_jurisdiction_loses_all_its_nodes`, an expected failure.
