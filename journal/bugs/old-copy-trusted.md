# A process trusted an old copy of its bucket

**Found by** a model tester of the first check for swapped stores, before its release.

**How it showed.** A log bucket's address led to an old copy for a while. A node that had been at rest, or that started then, confirmed writes there, and a standby that took the lead settled a dead node's
log there. Once the original was back, the writes were lost and the shards damaged. A process that started on an empty control bucket answered 404 until it was restarted.

**Cause.** A process knew a bucket only by a file that it had put or read there itself, and every later copy has that.

**Fix.** The leader hands its newest anchors to every process, and one that has been handed none starts over when another cluster appears: [swapped stores](../swapped-stores.md#old-copies).

**Tests.** `data::swaps`, and the simulation's `a_process_that_has_not_used_a_bucket_since_it_was_copied_tells_the_copy`.
