# A damaged KV namespace or R2 bucket could not be reverted

**Found by.** A model tester of the operator's tools.

**How it showed.** After one flipped bit, `revert` said "run it again" for ever, and a sixteenth of the keys and every list stayed barred beside a sound backup.

**Cause.** Keys are put back through their partition, which could not be opened.

**Fix.** A whole revert with `--bucket` reads the cluster's partitions, and replaces each damaged one with the backup's before it puts keys back. Its error names that, and `accept-loss` for barred shards.

**Test.** `data::damaged::a_damaged_namespace_is_reverted`.

**Cost.** Such a revert reads the live namespace's rows once.

**Wrong guesses and what is left.** Emptying the partition was simpler, but its keys would have read as absent until they were put back. Where whole shards are barred, `accept-loss` must still come first, and their objects may be old or empty until the revert.
