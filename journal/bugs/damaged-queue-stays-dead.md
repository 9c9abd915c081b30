# A damaged queue or schedule stayed dead beside a sound backup

**Found by** the model that made [damaged keys](damaged-keys-not-reverted.md) revertible, as what its fix left.

**How it showed.** After one flipped bit every send to the queue failed, or the function's crons never ran again. `revert` refused any queue, and had no name for a schedule.

**Cause.** Reverting a sound queue would deliver its messages again, so it was refused without a look at whether it was sound.

**Fix.** With `--bucket`, `revert` reads the cluster's copy, and replaces it only if it is damaged. A queue becomes the backup's. A schedule, named `FUNCTION/crons`, is emptied, since the backup's would repeat
runs that have ended. Either gets an alarm in the past, so it needs no call to wake it.

**Test.** `data::damaged::a_damaged_queue_and_schedule_are_revived`.

**Cost.** Messages sent since the backup are lost, and those in the backup may come twice. Occurrences from while the schedule was damaged don't run.
