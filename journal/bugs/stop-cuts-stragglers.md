# A stop of the whole cluster cut objects' work

**Found by** a model tester of moves, before any release had it.

**How it showed.** Nodes and the coordinator got SIGTERM together. None of 12 payments of 22 s finished, where 0.5.0 finished all.

**Cause.** With [stragglers](../stragglers.md), a node no longer waited for work before it drained, since that work could go on behind the move. But a drain gives up after 4 s without a coordinator, and the node then exits.

**Fix.** It waits first, as it used to. To wait only after a drain has failed would not do: shards that were released just before the leader went have no owner to save their stragglers' commits.
So a drain's shards leave up to 30 s later than they could, and the node serves meanwhile.

**Test.** `work_is_finished_when_the_whole_cluster_is_told_to_stop_at_once`
