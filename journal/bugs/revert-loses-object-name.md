# After a revert, an object had no `ctx.id.name`

**Found by** a model tester of backups, in 0.3.0 before its release.

**How it showed.** `revert` removed 100 objects whose alarms ran every second. Nine then answered `getByName` calls with no name, for as long as they were kept busy.

**Cause.** An alarm that fell due during the revert waited for it, and then woke the object that it had emptied. The name was gone with the data, and an instance reads its name only as it starts.

**Fix.** An object that is opened for its alarm, and turns out to be empty and nameless, is not granted. A call by id that meets that moment fails as retryable.

**Test.** `objects_whose_alarms_fall_due_as_they_are_removed_keep_their_names`.

**What failed.** At first we only left out the order to wake. The test still failed, and we infer that the process's own timer made the instance once the object was granted.

**It came back** as a rare failure of that test. The check asked whether the alarm was among the node's openings, which it leaves after 250 ms. So an alarm that waited longer for the
removal to be saved got through. The grant now records that an alarm asked for it. `objects_whose_alarms_wait_long_for_their_removal_keep_their_names` slows the store, and failed at once.
