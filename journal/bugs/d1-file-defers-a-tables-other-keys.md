# One deferred key made a D1 file defer its table's other keys

**Found by** a model tester of the services, as a lead from random files that were compared with SQLite.

**How it showed.** A table had both a deferred and an immediate foreign key. A file turned keys off and on, removed the immediate key's parent, and used its id again. `sqlite3` refuses the removal. Here the new row took the old one's children.

**Cause.** SQLite doesn't say which keys are deferred, so [the check for this](d1-file-adopts-children.md) skipped every table whose definition said `INITIALLY DEFERRED` anywhere.

**Fix.** `deferrals` in `glue/keys.js` reads the definition's tokens, and answers for each key.

**Test.** `a_file_that_turns_keys_back_on_defers_only_the_keys_that_say_so`, which has SQLite judge each case too. We didn't run the random files again. The other kinds that they showed are [still open](d1-file-adopts-children.md).
