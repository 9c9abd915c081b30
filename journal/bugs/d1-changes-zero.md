# D1's `changes()` gave 0 after a write

**Found by** a model tester of the services, who compared answers with SQLite's. 0.2.1 didn't have it.

**How it showed.** With the word "deferred" anywhere in the schema, even in a column's name, `SELECT changes()` as the next request gave 0.

**Cause.** The check of deferred keys runs statements of its own after each write. They are undone, but a rollback doesn't restore that count.

**Fix.** Only a schema that says `INITIALLY DEFERRED` is checked. The check ends by replacing a scratch row as many times as the count was. It is skipped if the count is more than the request has added to `total_changes()`:
every statement that may write a row sets the one and adds to the other, so none has run. A request therefore pays only for its own rows.

**What failed.** The first version had no such skip, and was undone. A model tester of it found that any statement but a plain `SELECT` ran the check, and left the count as large for the next.
After an update of 500,000 rows, reads that began with `WITH` waited 15 s at 20 a second. It also stopped at a million, and so gave a wrong count past that.

**Test.** `the_check_of_deferred_keys_leaves_the_count_of_changes`. It also tries violations that come by a dropped table, a view's trigger, or before a statement that changes nothing.

**Cost.** With deferred keys, a request's last write costs one scratch write in memory for each row that it changed, even in a `DELETE` of a whole table. We didn't time that.
`total_changes()` counts those, as it did the check's one row. Every request reads that total once more.
