# Commands gave an accepted copy's old state while its log bucket was down

**Found by** a model tester of the operator's tools, on real processes. It was in no release.

**How it showed.** Shards moved to a log bucket and took writes. The control bucket then went back to a copy, by the manual's steps, while that bucket was down. The cluster [waited for it](old-control-bucket-misses-log-buckets.md), but `verify` said "Sound", and `export` and `backup` gave the old state and exited with 0.

**Cause.** The commands left out a log bucket that they couldn't list, and never read the mark that `accept-copy` leaves for the leader.

**Fix.** They follow the leader's rule. If a log bucket can't be listed, and another bucket was swept by a later map, the control bucket counts as older.

**Cost.** A get for each bucket while one is down. After `accept-copy` there is no backup until that bucket is back or given up.

**Test.** `an_accepted_copy_waits_for_a_log_bucket_that_is_down`.
