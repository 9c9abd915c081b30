# A D1 database grows past its tenant's share of a disk (open)

**Found by.** A model tester of [the fix that gave tenants shares](tenant-fills-a-disk.md). Earlier builds have no share at all.

**How it showed.** On a disk of 314 MB, inserts were first refused at about 235 MB, as meant. A client that went on took the database to 307 and 312 MB, in two runs of two. Another tenant's writes then failed,
and so did the database's own reads and deletes. A Durable Object with the same inserts stopped at 233 MB.

**Cause.** From the code and the log. A refused commit resets the database, and its owner then kills the process. The next process has no limit until the node next counts, so each refusal buys a few more writes.
Each also restores the whole database, at times beside the old file.

**Fix.** None has been tried. A new process should be told its allowance before it opens an object, and a refusal should name the disk and end no process.

**Test.** None yet.
