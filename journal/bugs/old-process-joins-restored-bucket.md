# A process of the old cluster ruined a restored bucket

**Found by** a model tester of the operator's tools, in 0.3.0.

**How it showed.** The store's disk was lost, and a backup was restored to a new store, which then took the old address. With every process left running, the cluster carried on in it, looked healthy, and confirmed writes.
After the next restart no coordinator could lead, so those writes could not be read. One forgotten node did the same (4 runs of 4 in all). One that had been paused was a second owner of an object for the 24 s that it was watched.
With every process stopped first, nothing was lost.

**Cause.** A process proved that it belonged when it started, and never again. The restored bucket has no seals, so the old node's conditional puts succeeded, and the old leader deleted its snapshot.
A process that a peer refused put its mark back, and was then admitted.

**Fix.** A restored cluster has a folder of its own in every bucket, and every answer of a store is checked: [swapped stores](../swapped-stores.md). To seal the original's logs at the restore
would not do, since the backup knows only the incarnations of its time.

**Test.** `a_cluster_that_outlives_its_bucket_confirms_no_write_into_the_restored_one`.
