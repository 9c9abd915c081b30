# A lost region's objects served empty until each namespace had been reverted

**Found by.** A model tester of regions.

**How it showed.** The manual said to run `accept-loss` and then `revert`. In between, every seat map was empty, and sold its seats again. And while the region's log bucket was down,
`backup` failed, so the healthy regions had none.

**Cause.** A lost shard took no write until it was adopted, and one step both adopted it and lifted its bar.

**Fix.** [Two steps, with the backup put back between them](../putting-back.md).

A model tester of that fix found that `--yes` alone still served 50 of 50 objects as empty if their node had outlived its store, since no shard was then lost whole.
Objects with nothing left are now counted too.

**Tests.** `data::damaged::what_a_live_node_has_lost_serves_neither_empty_nor_older_than_its_backup`,
`data::lost_bucket::the_objects_of_a_lost_log_bucket_stay_barred_until_a_backup_is_put_back`,
`losses::lost_shards_stay_barred_through_moves_and_failovers_until_the_loss_is_accepted`, and `retiring::a_copy_has_all_but_the_shards_that_need_a_log_bucket_that_is_down`.
