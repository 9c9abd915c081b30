# A deleted object with a gap in its history counted as damage

**Found by** a model developer, who was checking a lead that packs with gaps might not merge in a restored cluster. They do.

**How it showed.** After `accept-loss`, a check of the bucket still named an object that had been deleted after the lost pack was written. So `verify` and `backup` would fail
until a merge happened to cover its whole history.

**Cause.** The node knew that an object with no files needs no history. The reader of buckets did not.

**Fix.** The rule is now in the one function that both use. It cost nothing.

**Tests.** `accepting_a_loss_brings_no_deleted_object_back`. The merges are tested by `a_cluster_restored_with_a_gap_merges_its_packs_and_still_sees_the_gap`, which passed unchanged.
