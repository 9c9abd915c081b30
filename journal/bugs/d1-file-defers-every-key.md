# A D1 import ignored `RESTRICT`, and could save an orphan

**Found by** a model tester of the services, who compared files with SQLite itself.

**How it showed.** `d1 execute --file` deleted a parent that `ON DELETE RESTRICT` protects. A row with no parent was saved if the file later said `PRAGMA defer_foreign_keys = off`. As a migration, the same text was refused.

**Cause.** Since 0.2.1 every import began with `PRAGMA defer_foreign_keys = TRUE`. That turns `RESTRICT` off, and switching it off makes SQLite forget the violations so far.

**Fix.** The import no longer says it. Exports of either release say it themselves. Trying again with deferred keys after a failure would have brought both faults back.

**Test.** `services::d1_files::a_file_makes_no_orphan_and_heeds_restrict_while_its_keys_are_on`.

**Cost.** A file that has children's rows before their parents', and says nothing, is now refused as SQLite refuses it. It needs that pragma as its first line.
