# Before format 4, a backup hid damage to data of no tenant

**Found by** a model tester of [the fix that keeps such data](old-control-bucket-erases-namespaces.md), by reading.

**How it showed.** A cluster in format 3 had a namespace that its catalog lacked, and lost its bodies. `backup --keep` called that sound, and deleted the last backup that had them.

**Cause.** 0.4.0 records no deletions, and what it has half erased looks damaged. So that a healthy cluster fails no backup, such findings were dropped.

**Fix.** The backup lists them as doubts. It still exits with 0, but it prunes nothing, doesn't count among those to keep, and spares the next run no check.

**Cost.** While 0.4.0's half-erased data is there, old backups stay. `leasehold erase` ends that.

**Test.** `a_damaged_stray_displaces_no_backup_of_a_cluster_in_the_last_releases_format`.
