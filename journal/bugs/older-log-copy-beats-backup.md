# An older copy of a log bucket won over a later backup of 0.4.0

**Found by** a model tester of [the fix](older-log-copy-thrown-away.md) that made such copies count. Before that fix the backup always won.

**How it showed.** `accept-loss --backup` served the copy's state, though the backup had a few seconds more.

**Cause.** With no fold between the two, only the number of slots orders them, and 0.4.0 noted none.

**Fix.** The settler of a lost log notes a digest of every state in the tail that it could read. The command sends those of the backup's tail. If the backup lacks none of the copy's folds, and has a state that the copy never passed, it is later.

| Option | Why not |
| --- | --- |
| Compare each object's steps, as after a lost index | Each side has composed its tail into one step, so neither passes through the other's end |
| Compare the backup's time with the last segment's | Copying a bucket gives its files new times |

**Cost.** One more small file beside such an estate, which 0.4.0 sweeps with it. If every object of a shard had by the backup returned to a state in the copy's tail, nothing orders them, and the copy stays.

**Test.** `a_copy_and_a_backup_with_no_fold_between_them_are_ordered_too`.
