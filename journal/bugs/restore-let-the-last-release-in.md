# A restored cluster had groups that its format does not allow

**Found by** a model tester, as a lead from reading.

**How it showed.** In a unit test only. `restore` wrote control format 1 even for a cluster with groups beyond the first 512, which 0.2.1 would accept and can't read.

**Cause.** A backup does not record that scribes were allowed, and that flag is also what allows later groups.

**Fix.** `restore` sets the flag if the backup has such a group. Any other cluster decides afresh, ten minutes after it starts. No format changed.

**Test.** `a_restored_cluster_shuts_the_last_release_out_only_if_it_has_later_groups`.
