# A facet that stored nothing itself was removed without its turn

**Found by.** A model tester of [the fix that tells lost turns from honest ones](honest-turns-taken-for-lost.md), which reopened this part of the old bug.

**How it showed.** An object read a value from a facet's facet, deleted the upper one, wrote the value itself and was reset. The value was then in neither place. With one row in the upper facet the turn was undone.

**Cause.** A removal waits for the writes of the removed file's parent. The upper facet had no file, so its removal was never seen, and nothing waited for the object.

**Fix.** A removal also waits for each further ancestor, up to the first that has a file.

**Test.** `objects::blank_facets::a_value_that_is_moved_from_under_blank_facets_is_in_one_place`.

**Cost.** When a blank facet removes its own child, a reset of its parent in that moment also ends the process.

**A wrong guess.** Passing the wait upward when the blank facet is removed was the first idea. We dropped it on reading, since a facet that is closed and has no file may never reach the call that removes one.
