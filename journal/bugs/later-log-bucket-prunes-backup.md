# The last backup before a log bucket's loss was deleted, if that bucket was newer

**Found by** a model tester of [the record of descent](started-copy-prunes-backups.md), on real processes.

**How it showed.** After a backup, the data moved to a new log bucket, which was lost. The operator ran `accept-loss --no-backup`, and `backup --keep 1` then deleted the only backup of those objects.

**Cause.** A loss showed only as a changed claim. The backup had no claim of that bucket, so the second looked like a first.

**Fix.** A backup records every log bucket that the cluster has used, and descends from none that had fewer.

The tester proposed that `accept-loss` add a line to `anchors/accepted`. But that command needs no keys to the bucket, and such a line voids the nodes' notes.

**Cost.** Each new log bucket leaves one backup, which the command names until it is let go.

**Test.** `the_last_backup_before_a_new_log_bucket_is_kept`.
