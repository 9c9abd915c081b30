# A restored cluster had groups that its format does not allow

**Found by** a model tester, as a lead from reading.

**How it showed.** In a unit test only. `restore` wrote control format 1 even for a cluster with groups beyond the first 512, which 0.2.1 would accept and can't read.

**Cause.** A backup does not record that scribes were allowed, and that flag is also what allows later groups.

**Fix.** `restore` first set the flag if the backup had such a group. Now a restored cluster starts in the [highest format](../cluster-format.md), as a new one does.

**Test.** `a_restored_cluster_starts_in_the_highest_format`.
