# D1's `changes()` gave 0 after a write (fixed in part)

**Found by** a model tester of the services, who compared answers with SQLite's. 0.2.1 didn't have it.

**How it showed.** With the word "deferred" anywhere in the schema, even in a column's name, `SELECT changes()` as the next request gave 0.

**Cause.** The check of deferred keys runs statements of its own after each write. They are undone, but a rollback doesn't restore that count.

**Fix.** Only a schema that says `INITIALLY DEFERRED` is checked now. One that really has such a key still gets 0.

**What failed.** We also set the count back, by writing as many scratch rows. A model tester of that found that any statement but a plain `SELECT` runs the check, and leaves the count as large for the next.
After an update of 500,000 rows, reads that began with `WITH` waited 15 s at 20 a second. That part was undone. Skipping the check when `total_changes()` has not moved has not been tried.

**Test.** `the_check_of_deferred_keys_leaves_the_count_of_changes`, an expected failure.
