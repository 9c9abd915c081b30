# A D1 database grew past its tenant's share of a disk

**Found by.** A model tester of [the fix that gave tenants shares](tenant-fills-a-disk.md). Earlier builds have no share at all.

**How it showed.** On a disk of 314 MB, inserts were first refused at about 235 MB, as meant. A client that went on took the database to 307 and 312 MB, in two runs of two. Another tenant's writes then failed,
and so did the database's own reads and deletes. A Durable Object with the same inserts stopped at 233 MB.

**Cause.** A refused commit resets the database, and its owner then killed the process. The next process had no limit until the node next counted, so each refusal bought a few more writes. Each also restored the whole database,
at times beside the old file. A deploy did the same for an object, which also counted for nothing while it was in a retired process or between two. Deploys took one to 104 MB, on a disk of 105.

**Fix.** The node counts before it grants a process its first object, and before it grants any large one (`admit` in `objects/src/disk_shares.rs`). It counts objects by their grants, wherever their files are, and takes the pages
that have yet to arrive off what is free. D1's owner sees from the ring that a commit was refused, says so, and leaves the process alone.

**Tests.** In `services::disk_shares`: `a_d1_database_that_goes_on_writing_stays_in_its_share_of_a_disk` and `an_object_stays_in_its_share_of_a_disk_through_deploys_and_a_restore`. Both also read and delete at the share.

**Cost.** Those openings wait for a `statvfs`, and for a walk of the open objects if the disk is half full or a file is arriving. Kept files count for their first 12 s. A model tester of the core had found them uncounted: after a deploy, a tenant left 8 MB of 120, and another's writes failed.

**What is left.** Restores are still not refused. After a process is killed, its object can be restored before the old file has gone, which can fill the disk for a moment. The rest is from reading: each of a tenant's processes
is given all of its room until the next count, and nothing is limited until a count finds the disk half full.
