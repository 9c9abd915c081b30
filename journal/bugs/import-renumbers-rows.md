# `import` renumbered the rows of a file with another page size

**Found by.** A model tester of the operator's tools. Release 0.2.1 has it too.

**How it showed.** A file with pages of 8,192 bytes had a table with no key, from which a row had been deleted. After `import` its rowids were 1, 2 and 3, where they had been 2, 3 and 4. A full-text index on that table then
answered a search for one word with another's row. Files from workerd and Wrangler have our page size, and were not touched.

**Cause.** The page size was changed with `VACUUM`, which may renumber a table that has neither an `INTEGER PRIMARY KEY` nor an index.

**Fix.** `VACUUM INTO`, which keeps rowids. The only other `VACUUM` is on our own tables for KV, R2 and queues, whose rowids outlive no turn.

**Test.** `data::sqlite::tests::another_page_size_changes_no_rowid`.

**Cost.** None. The second copy lies beside the first, where it was in SQLite's temporary folder.

**Wrong guesses.** The first version bound the new file's path as bytes and cast it to text, to allow any path. A model tester of the fix found that SQLite casts in the database's own encoding, so a UTF-16 file
was refused and left a copy under a garbled name. The path is now bound as text, and the test's file is UTF-16.
