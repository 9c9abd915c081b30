# One rotten bit in the last backup stopped every later one

**Found by** a model tester of the operator's tools, on real processes. On 0.4.0, `--full` got past it.

**How it showed.** A bit was flipped on MinIO's disk, in a copy of the last backup's estate. Each later `backup` exited with 1, even with `--full`, so the damaged one stayed the newest.

**Cause.** MinIO answers for a rotten file as for an outage. The [comparison with the last backup](old-copy-prunes-backups.md) reads its estates, and passed over only what was plainly damaged. A plain run also reads its packs.

**Fix.** While a backup is taken, an earlier one's file counts as missing once it has failed four times in a row while the place answered for another. A wrong verdict costs a copy. A restore and `accept-loss` still wait, since they can't do without the file.

A rotten record in `backups/` failed the run too. It is now passed over and named. There a wrong verdict would delete a sound backup, so the record stays, with every file of its run and earlier ones, until the operator empties it. Other backups are pruned as usual.

**Tests.** `a_rotten_backup_stops_no_later_one` and `a_rotten_record_stops_no_backup_or_pruning_and_its_files_are_kept`.

**What is left.** A rotten file in the cluster's `anchors/` adds 10 s to each of a run's readings of that folder.
