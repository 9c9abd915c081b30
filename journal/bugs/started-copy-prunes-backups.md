# A cluster that had started on an old copy pruned the backups that had more

**Found by** a model tester of [the first fix](old-copy-prunes-backups.md), on real processes. 0.4.0 has it too.

**How it showed.** 100 writes were backed up. The bucket went back to a copy that had one, and the cluster started there. `backup --keep 1` exited with 0, and deleted the only backup of the other 99.

**Cause.** Backups were ordered by epochs, which any start raises. A later epoch on another branch passed for more.

**Fix.** Once a run has read everything, it waits for a new anchor in each bucket, and records the number in every anchor's file and the lines of `anchors/accepted`. A cluster on a copy puts new series, so it never gets the anchors that the copy lacked.

- A lower number in the control bucket proves that it has gone back, and the run is refused.
- A missing file, a new line or an older log bucket only leaves a doubt. The backup is made, and the last one before it is kept and named.
- A backup of 0.4.0 has no such record, so it is kept until the operator empties its file.
- A run shares no file with a backup whose control bucket it doesn't follow, since a branch uses some names again.

| Option | Why not |
| --- | --- |
| The backup puts a mark in the cluster's bucket | It would be exact, but a backup promises only to read, and its keys may allow no more |
| Only the newest anchor | A stopped cluster doesn't show which that is, and one put may have gone astray into the copy |

**A model tester found two bugs in it.**

- A log bucket that had a node and no shards was needed for the record, so no backup could be made while it was down. One that the run didn't need now keeps its last age. If a needed one goes down at the end, the backup is saved with no record. Test: `a_log_bucket_that_has_no_shards_and_is_down_stops_no_backup`.
- Only the log buckets that the new backup named were compared, so the backup that was kept after a bucket's loss went once that bucket was retired. So did one from before the bucket's first anchor. Every log bucket now counts, and so do the claims in `log-buckets/`, which a loss changes. Test: `the_last_backup_before_a_log_bucket_was_given_up_is_kept_though_no_node_is_left_there`.

**A stopped cluster.** No anchor follows its last writes, so a copy from its last 2 s has every one. A cluster that started on such a copy, with empty data folders and no `accept-copy`, still pruned the backup.
A run now records that no anchor came. Only a later backup with the very same anchors descends from it, and nothing has run between those two.

We had turned that down because the manual advised stopping the cluster, for a backup of one moment. It now advises stopping only the nodes, since the leader goes on putting anchors.

| Option | Why not |
| --- | --- |
| A last anchor at an orderly stop | A cluster that was killed has none, and a backup can't tell the two apart without another record |
| Compare the dates of the last slot and the last anchor | It helps only if the nodes stopped before the leader, and deletion would depend on a clock |
| The next leader saves for good where each log ended | It would be exact, but adds a put and a lasting file to every failover |

**Cost.** A backup takes up to 3 s longer, or 8 s on a stopped cluster, and reads each file in `anchors/` at least three times. Each kept backup takes room until it is let go, and each stop with a backup leaves one.

**Tests.** `a_cluster_that_has_started_on_an_old_copy_displaces_no_backup_that_has_more`, `a_backup_from_before_a_copy_was_accepted_is_kept`, `a_backup_that_has_no_lineage_is_kept_until_its_record_is_emptied`,
`a_stopped_clusters_backup_outlasts_a_start_on_a_young_copy`, `backups_are_pruned_while_a_cluster_stays_stopped_or_only_its_nodes_stop`
and `a_restored_clusters_copy_is_older_however_long_a_cluster_runs_there`.

**What is left.** A cluster that puts no anchors, as one of 0.3.0, is compared by epochs alone.
