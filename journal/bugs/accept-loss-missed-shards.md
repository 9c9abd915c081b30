# `accept-loss` missed shards, and was stopped by a retired bucket

**Found by** model testers of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| It exited with 0 while shards moved, and their objects stayed damaged | Each node checked what it held, and nothing added that up. A shard in transit, or one that its heir couldn't read yet, was nobody's | Each node names the shards that it served all through the step. The command makes up to five passes, and fails if any shard was in none |
| It never finished when a log bucket was lost after an earlier one had been removed | A lost shard [goes back to its earlier source](unadopted-shard-loses-its-source.md), which lay there, and a bucket that is gone counts as down | It fails with the file and the remedy: an empty bucket at that address, and the deletion of its file in `log-buckets/` |
| A backup from before the retirement put bodies back in the retired bucket | A row names its body's bucket | Bodies of a bucket that no node uses go to the control bucket, and their rows are changed before the partition is sent |

**Rejected.** Giving up an earlier source because no node uses its bucket. That bucket may only be down, and may have the shard's only state. So it takes the operator's word.

**Cost.** While a shard has no owner, the command takes 8 s and five passes to fail. A body that is still in a retired bucket when its row is put back stays there until its namespace is deleted.

**Tests.** In `data::lost_bucket`, `accepting_a_loss_fails_if_it_missed_shards_that_were_between_two_owners` and `a_backup_from_before_a_log_bucket_was_retired_puts_no_body_there`.
In the storage tests, `a_shard_that_moves_while_losses_are_isolated_counts_as_examined_by_neither_owner`.
