# D1's `changes()` gave 0 after a write

**Found by** a model tester of the services, who compared answers with SQLite's. 0.2.1 didn't have it.

**How it showed.** With the word "deferred" anywhere in the schema, even in a column's name, `SELECT changes()` as the next request gave 0.

**Cause.** The check of deferred keys runs statements of its own after each write. They are undone, but a rollback doesn't restore that count.

**Fix.** The check ends by inserting as many scratch rows as the count was. It also runs only where a key can be deferred.

**Test.** `services::d1_files::the_check_of_deferred_keys_leaves_the_count_of_changes`.

**Cost.** In a database with deferred keys, a request's last write costs one more small row for each that it changed. `total_changes()` counts those, as it did the check's one row. Past a million rows, the next request's `changes()` gives a million; `meta.changes` is always right.
