# State in the control bucket was never copied home

**Found by.** A model tester of regions, and one of backups.

**How it showed.** After a restore, `eu` objects were still in the control bucket minutes after their node had a log bucket in the jurisdiction. And an object that
had moved from a node that logged in the control bucket failed with that bucket, long after the move, while its neighbours served.

**Cause.** An owner copies the packs that name another bucket than its own. A pack in the control bucket names none, so that the bucket can be moved, and passed for being at home.
Only an ordinary merge took it along, and a quiet object has none.

**Fix.** No name now counts as the control bucket's (`storage/src/node/compact.rs`).

**Test.** `retiring::quiet_objects_leave_the_control_bucket_for_their_owners_log_bucket`. Its older twin had only tried the other direction.
