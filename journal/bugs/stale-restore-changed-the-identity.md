# A stalled `restore` changed the identity of a running cluster

**Found by** a model tester of the operator's tools.

**How it showed.** A restore was paused, a second finished, and a cluster started there. When the first went on, that cluster's backups were refused as another's. No write was lost.

**Cause.** It looked for its mark only at the start, and overwrote the random file that tells a restored cluster from its original.

**Fix.** That file is written only if it is absent. The mark is checked again before the coordinator's state is written. The stalled run may still copy the backup's files again.

**Test.** `a_restore_that_goes_on_after_its_repeat_leaves_the_cluster_its_identity`.
