# An older copy of a log bucket was ignored for shards that had left it

**Found by** the model that made [such copies count](older-log-copy-thrown-away.md), as what its fix left.

**How it showed.** Shards moved to another log bucket, and the first went back to a copy before their packs had been brought over. `accept-loss` served an older backup, and the sweep deleted the copy's files.

**Cause.** An heir looks for earlier owners' files only when its source is gone. Here the source was sound, and named packs that the copy lacked.

**Fix.** With `--bucket`, `accept-loss` reads what earlier owners left in every other log bucket, and puts it back as it does a backup, unless a backup is later.
The sweep keeps past nodes' files in a log bucket while a node elsewhere has a loss, or names a pack that the bucket lacks.

**It came back** in one run of the suite, which served the backup's state. By the logs' times, a sweep fell between the failover and `accept-loss`. No checkpoint named the missing pack, since the heir could not adopt its shards.
The sweep now also looks at the packs that estates name. `a_log_bucket_that_lacks_a_pack_of_an_estate_keeps_its_older_files` has that order.

**Cost.** While an object is barred, other log buckets keep their dead nodes' files.

**Test.** `data::procedures::an_older_copy_of_a_log_bucket_that_the_shards_have_left`.
