# A node erased folders that it had not made

**Found by.** A model tester of release 0.2.1, of the design.

**How it showed.** With `--bucket file://DISK/objects --data DISK`, a node's start erased the whole bucket. An operator's own `DISK/services` went too.

**Cause.** Three parts each emptied a folder under `--data`, whoever had made it.

**Fix.** `node/folder.rs` runs before any of them. It leaves a mark in a folder where the three are absent or empty, and refuses an unmarked one where they are not. A bucket inside them is refused even with the mark. A folder of 0.2.1 is known by its `lock` and `objects/capture.so`. The lock file is no longer truncated.

**Test.** `surroundings::a_node_empties_no_folder_that_it_did_not_make`.

**Cost.** A folder that has lost its mark but not its contents must be emptied by hand.

**Wrong guesses and what is left.** `lock` alone looked like a good mark, but `leasehold dev` leaves one too, and a refused start would make its own. A mark inside each folder would go with the files that a failing disk loses, and the node could not restart.
