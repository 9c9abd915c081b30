# A D1 file skipped cascades that its text didn't show

**Found by** the model that wrote the first check, for triggers, and by a model tester of the services, who compared files with SQLite itself, for the rest.

**How it showed.** A file turned foreign keys off and on, removed or renumbered a parent, and used its key again. It succeeded, and the old parent's children belonged to the new one. The write came
from a trigger, from `ON CONFLICT REPLACE` or `UPDATE OR REPLACE`, or had a comment or a quoted schema in it. A new orphan was also saved if the same part deleted an old one.

**Cause.** Such a file runs with the keys off throughout, and is refused if that matters. Regular expressions judged that from the statement's own text, and orphans were only counted.

**Fix.** `glue/writes.js` reads tokens, and follows each write through the triggers that it fires and the conflict actions that it may take. Orphans are compared by the parent that they lack.

| Option | Why not |
| --- | --- |
| Really switch the keys | SQLite ignores the switch in a transaction, and a file must be undone whole |
| A guard trigger on each parent, which sees rows | `DROP TABLE` fires none, nor does a replacement unless `recursive_triggers` is on, which changes what the tenant's own triggers do |
| Refuse any such file where there are triggers | A trigger that stamps a time would block ordinary migrations |

**Tests.** In `services::d1_files`: `a_file_that_turns_keys_back_on_skips_no_cascade_in_a_trigger_or_a_replacement` and `a_file_makes_no_orphan_and_heeds_restrict_while_its_keys_are_on`.
The tester's script agrees with SQLite, or is refused, in all its cases.

**Cost.** A file is refused for what it may do, whatever a trigger's `WHEN` or `OF` would have said. The error says how to split it. At first the schema was read again for each row that fired a trigger, and a model tester of the fix
found an import of 100,000 rows taking 14 s in place of 2. Its answers are now kept until it changes.
