# A backup that pruned late deleted the files of a newer one

**Found by.** A model tester of the operator's tools.

**How it showed.** Two runs of `backup --keep 1` overlapped. The first had written its record, and a proxy held its next request for 1.2 s. Meanwhile the second finished, sharing the first's files, and pruned
the first's record. The first then deleted all those files. Both exited with 0, and the only backup could not be restored.

**Cause.** A run keeps the files that its own backup and the older kept ones name. That covers later runs too, which share older files only by way of its backup. But it read its own record back from the store,
and took an empty slot for a run that had been abandoned. So nothing seemed needed.

**Fix.** A run whose own record has been pruned deletes nothing. The later run has done that work.

**Test.** `repository::tests::a_run_that_prunes_late_leaves_what_a_later_backup_shares`, in the backup crate.

**Cost.** None.

**Wrong guesses.** The design guarded against a run that *finishes* late, by filling its slot. We took that to cover the whole run, but pruning comes after the finish.
