# A D1 file gave one parent's children to another

**Found by** a model tester of the services, as a lead: 41 of 1,277 random files were accepted that SQLite refuses. A generator of our own then gave 77 of 4,000. No file that both accepted ended with different rows.

**How it showed.** A file turned foreign keys off and on, removed a parent whose key has no action, and used its key again. SQLite refuses the removal. Here the new row took the old one's children.

**Cause.** Such a file [runs with the keys off](d1-file-skips-cascades.md), and orphans were looked for only at the end of each part, as if every key were deferred.

**Fix.** After a statement that may take a key from a parent with children, they are looked for before anything else may give that table one (`#checkBereft` in `glue/keys.js`).

**What is left.** 80 of 12,000 files are still accepted that SQLite refuses. In the twelve shortest that we read, a part wrote a child just before its parent, wrote again a row that was already an orphan, or rebuilt the parent of
a deferred key. None of those makes an orphan that lasts. To refuse the first kind would take a scan for each row of a dump that alternates parents and children.
`a_file_that_turns_keys_back_on_writes_no_child_before_its_parent` is expected to fail.

**Test.** `services::d1_files::a_file_that_turns_keys_back_on_gives_no_children_to_another_parent`. It also caught our first version, which still checked after a later `PRAGMA defer_foreign_keys=ON`.

**Cost.** Each such check may read the whole database, so a file is refused once they have read 512 MiB. A part with keys on can no longer rebuild a table that has children, as in SQLite.
