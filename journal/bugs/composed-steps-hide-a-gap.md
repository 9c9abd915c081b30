# After `accept-loss`, an object served a state that never existed

**Found by** a model tester of the storage core. A model tester of the operator's tools found the three smaller faults below.

**How it showed.** An object made three commits, its node died, and the segment with the second was damaged. After `accept-loss`, a small object stayed barred for good. One of 200 MB
answered with balances that summed to 990 where every commit kept 1,000. It confirmed a write, and was barred once all its pages had arrived.

**Cause.** A replay, and later a merge, composed the first commit with the third. The result named the first's starting checksum and the third's end, so the chain looked
whole. `accept-loss` found no gap to wind back, and the state before the gap was gone. A large file is served before its checksum can be checked.

**The fix.** Steps are composed only if one ends where the next begins. Others stay apart in the pack, so the gap can be seen by any later owner.

**Test.** `neither_a_replay_nor_a_merge_hides_the_gap_that_a_lost_segment_leaves`.

**What is left.** A gap that an earlier build has already composed can't be found again. `verify` reports such an object, and it needs an import or a revert.

## Beside it

| Fault | Cause | The fix |
| --- | --- | --- |
| A cron trigger stopped firing after `accept-loss` | Its object was wound back to nothing, and a node wakes such an object only when its shard or settings change | A wind-back counts as such a change |
| Every backup failed after one part of a pack was lost, though all its objects had been mended | `accept-loss` looked only at indexes, so the pack stayed | It looks for every part, and copies what is left. The test is `accepting_the_loss_of_one_part_of_a_pack_leaves_no_record_that_needs_it` |
| It reported shards on an undamaged cluster | A deleted namespace has gaps while it is erased | Those are not counted |

Reading the second fix again showed that to drop a lost patch which removed an object would bring that object back. The index says so without the patch, so the removal is
kept: `a_deletion_outlasts_the_loss_of_its_own_pack`.

**Cost.** `accept-loss` makes one more small read for each 8 MiB that is stored.
