# A backup from far away never finished while the cluster wrote

**Found by** a model tester of the operator's tools, on 2a23c7f.

**How it showed.** With a round trip of 350 ms, a backup of three live counters was not done after 180 s. At 300 ms one failed after 494 s. At 150 ms it took about 33 s.

**Cause.** A node trims its log every 4 s. The reader makes many round trips in turn before it reads the tail, which has gone by then, and each of its 20 tries started from nothing.

**Fix.** A reader that fails to replay a log notes where it ends. Any checkpoint that has passed that slot has all that was confirmed before the backup began, so it is taken with no tail.

**Rejected.** Fetching the tail first only moves the distance at which the race is lost.

**Cost.** Such a backup lacks a few seconds of what was written while it ran, which it never promised.

**Test.** `a_backup_finishes_though_every_tail_is_trimmed_before_it_is_read`.
