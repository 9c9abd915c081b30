# `accept-loss --backup` wound back an intact object

**Found by** the model that built [putting back](../putting-back.md), which accepted it as a price. One case is open.

**How it showed.** A pack was lost with the node that knew its index. An object that was not in it had, since the backup, repeated one of its earlier steps byte for byte. It got the backup's state.

**Cause.** Only checksums ordered the two histories, and by those the object looked like the start of the backup's.

**Fix.** The shard's source still has the lost pack's place among the others, since nothing is swept while it is barred. An object with a step after that place stays.
All stay if an object before that place has a state that the backup never had, since the lost pack is then later than the backup.

That left a repeated step before the lost pack, with nothing else changed. But a pack that the source shares with the backup is the same moment in both histories. A step after it is now compared only with the backup's steps after it.

**What is left.** The same, once a merge has made one step of the first and its repeat, which takes every shared pack from the first step on. The steps that are left are then also those of an object whose later writes were in the lost pack, and that one must get the backup's state.
Packs' numbers don't tell the two apart, since a merge gives old state a new number. A count in each step would, at the price of a new format for every segment and index. We have not built that.

**Cost.** `accept-loss` reads the indexes of such a shard once more.

**Tests.** `an_intact_object_that_repeats_an_earlier_step_is_not_wound_back`, `a_repeated_step_that_is_its_shards_only_change_is_not_wound_back` and `a_repeated_step_from_before_the_backup_gives_way_to_it`.
`a_repeated_step_that_is_merged_with_the_first_is_not_wound_back` is expected to fail.
