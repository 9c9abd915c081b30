# A store without its disk took writes

**Found by** a model tester of the storage core, in 0.3.0.

**How it showed.** MinIO ran for 30 s with an empty bucket, and then with its disk again. The cluster stayed green and confirmed writes. Afterwards a counter that was confirmed at 200 read 51,
and `verify` said that the bucket was sound. Nodes had also merged their packs into the empty bucket, so objects that nobody wrote were lost. A log bucket did the same.

**Cause.** `If-None-Match` succeeds on any empty bucket, and a process looked at `identity` or `owner` only once.

**Fix.** An answer counts only between two sights of a file that must be there: [swapped stores](../swapped-stores.md).

**Tests.** `swapped_for_an_empty_one_and_back_while_an_owner_is_lost`, and the simulation's `swaps.rs`.
