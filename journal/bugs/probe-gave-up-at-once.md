# One reset at start ended a process

**Found by** the project's own cluster tests on a loaded machine, in 5 of 87.

**How it showed.** MinIO reset a connection, and a starting process exited with "cannot use" its bucket.

**Cause.** The test of the store repeats a failed step for 3 s, but counted those from the step's start. On a busy machine the first try took longer, so it was the only one.

**The fix.** The 3 s count from the first failure, and the closing read is repeated by itself.

**Test.** `the_probe_tries_again_however_late_its_first_failure_comes`.

**Cost.** A store that never answers is reported one try later.
