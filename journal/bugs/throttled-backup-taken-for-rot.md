# A second of throttling made a sound backup "unreadable"

**Found by** a model that checked the code against public reports, on a mock of Amazon's `SlowDown`. It was in 0.5.0.

**How it showed.** The next backup was a full one, and told the operator how to discard the sound one.

**Cause.** MinIO answers 503 for a rotten file, so [four failures in a row](rotten-backup-stops-later-ones.md) meant rot if the store answered for another file. They took under 0.1 s, and Amazon throttles by prefix.

**Fix.** A file must fail for 7.5 s. And `SlowDown`, `ServerBusy` and 429 never count, however long they last: MinIO's source gives a rotten file the code `SlowDownRead`.
Four other places took a failing file for rotten, and now leave throttling out too: a backup's reading of anchors, a node's note, a leader's survey, and the mentions of log buckets. The last two could have hidden a shard's move from a leader on an old copy. Only the backup's case has a test.

**Cost.** A rotten file of an earlier backup holds its reader for 8 s. It was 10 at first, which is just when a reader of packs gives up, and `a_rotten_backup_stops_no_later_one` failed in the whole suite.

**Test.** `a_backup_that_is_throttled_or_fails_briefly_is_not_taken_for_rotten`.
