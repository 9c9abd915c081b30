# After an upgrade, a D1 database answered no query

**Found by** a model tester of upgrades.

**How it showed.** A table of 990,000 rows that 0.2.1 had made with `ON CONFLICT ROLLBACK`, in a database of 131 MB. On 0.3.0 every query failed after 31 s.

**Cause.** Such tables are rebuilt when the database opens, under the waiting query's limit of 30 s. The bound of 256 MiB assumed that time follows size, but random keys in unique
indexes cost far more. The kill undid the rebuild, nothing recorded it, and the next query began it again.

**Fix.** One opening rebuilds at most 50,000 rows, in a database of at most 64 MiB. A key is committed before the rebuild and deleted with it, so after one that didn't finish, only triggers are rewritten.

**Test.** `services::d1::a_table_is_not_rebuilt_if_that_would_take_long_or_was_killed_before`.

**Cost.** More tables stay as 0.2.1 left them: [d1-old-rollback-resets.md](d1-old-rollback-resets.md) has what a conflict there does.
