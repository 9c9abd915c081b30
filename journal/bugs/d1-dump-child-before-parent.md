# A dump that filled a table before its parent existed did not load

**Found by** a model tester of backups.

**How it showed.** The import failed with "no such table: main.shows". A dump that writes each table with its rows, in the order of creation, has this shape
whenever a parent table was rebuilt.

**Cause.** With foreign keys on, SQLite needs the parent table in order to prepare an insert, even if the check is deferred.

**Fix.** After that error the file, which was undone, runs once more with keys off, and is refused if it leaves a row without its parent. It may then only add rows.
At first it ran under the looser rules for files that switch keys off themselves, and a model tester of the fixes showed an `UPDATE` whose cascade was skipped.

**Test.** `services::d1_files::a_dump_may_fill_a_table_before_its_parent_is_made`.

**Cost.** The part of such a file before the error runs twice.

**The same mistake elsewhere.** A file that switches keys off and on again itself had both gaps. A `DELETE` behind a `WITH` is now seen. An `UPDATE` that renumbered a parent, whose old key was
then used again, skipped its cascade. Refusing every `UPDATE` of such a parent would refuse ordinary migrations, so only one that sets the key's columns is refused.
`a_file_that_turns_keys_back_on_cascades_or_is_refused` has both. What these checks still missed is in [d1-file-skips-cascades.md](d1-file-skips-cascades.md).
