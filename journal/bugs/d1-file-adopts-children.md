# A D1 file gave one parent's children to another

**Found by** a model tester of the services, as a lead: 41 of 1,277 random files were accepted that SQLite refuses. A generator of our own then gave 77 of 4,000. No file that both accepted ended with different rows.

**How it showed.** A file turned foreign keys off and on, removed a parent whose key has no action, and used its key again. SQLite refuses the removal. Here the new row took the old one's children.

**Cause.** Such a file [runs with the keys off](d1-file-skips-cascades.md), and orphans were looked for only at the end of each part, as if every key were deferred.

**Fix.** An orphan stays one until a write mends it. So a key that a write may have broken is checked before any write that may mend it, and before a change of the schema (`UnenforcedKeys` in `glue/keys.js`).

Release 0.3.0 did that only for a parent that lost a key, and still accepted a child before its parent, an old orphan written again, and a deferred key's parent rebuilt. We ran the glue on Node's SQLite against
the same SQLite with its keys really on, with 12,000 random files in each run. The script was not kept.

| Files | Glue | Accepted, though SQLite refuses | Refused, though SQLite accepts |
| --- | --- | --- | --- |
| No orphans at first | 0.3.0; now | 183; 0 | 987; 988 |
| Orphans in a fifth or more | 0.3.0; now | 236; 0 | 1,022; 1,592 |

No file that both accepted ended with different rows. The script's first generator had a short cycle, and repeated a few files; these figures are from the second.

| Other option | Why not |
| --- | --- |
| Commit at each switch, and have the node withhold those commits until the file ends | It is exact, and would delete the prediction of cascades. But the capture library would need a new kind of hold, and each failed migration would cost a restore. Not built |
| Refuse any write to a keyed table in such a part | A migration that rebuilds a second table after the switch would be refused, though Cloudflare and 0.3.0 take it |
| Ignore the switch, as Cloudflare does | Rebuilding a parent deletes its children |

**Test.** `services::d1_files::a_file_that_turns_keys_back_on_gives_no_children_to_another_parent`, beside `…_writes_no_child_before_its_parent`. The first also caught our first version, which still checked after a later `PRAGMA defer_foreign_keys=ON`.

**Cost.** Each such check may read the whole database, so a file is refused after 32, once they have read 512 MiB. A part with keys on can no longer rebuild a table that has children, as in SQLite.
