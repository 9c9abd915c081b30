# A process of the old cluster ruins a restored bucket (open)

**Found by** a model tester of the operator's tools. Release 0.2.1 has no `restore`.

**How it showed.** The store's disk was lost, and a backup was restored to a new store, which then took the old address. With every process left running, the cluster carried on in it, looked healthy, and confirmed writes.
After the next restart no coordinator could lead, so those writes could not be read. One forgotten node did the same (4 runs of 4 in all). One that had been paused was a second owner of an object for the 24 s that it was watched.
With every process stopped first, nothing was lost.

**Cause.** Read, not traced. A process proves that it belongs when it starts, and never again. `restored` tells the two clusters apart, but only the tools read it. The restored bucket has no seals, so the old node's conditional puts succeed.
A process that a peer refuses puts its mark back, and is then admitted. The new leader takes the old node's state version for a lost tail of its own log, and saves that in `control/reached`.

**Why it is open.** No fix was tried: there was no time left to test one. The manual now says to stop the old processes first, which is no fix.

**What a fix needs.** A process should remember `restored` at its start, and end if it differs, looking before it puts a mark back and before it confirms anything after a failed store request. That misses an address
that changes between two requests, and a process that was paused. The fence itself would cover those, if `restore` sealed the logs of the original's incarnations, but it knows only those that are in the backup.

**Test.** `a_cluster_that_outlives_its_bucket_confirms_no_write_into_the_restored_one`, an expected failure. It shows the first case.
