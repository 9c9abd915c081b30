# The fix for `deleteAll()` ended processes that had lost nothing

**Found by** a model tester who compared 88 ways of deleting with stock workerd and 0.2.1, minutes after [that fix](deletion-saved-without-its-turn.md). It was never released.

| Code | Cause | Fix |
| --- | --- | --- |
| `deleteAll()`, then a read such as `DROP TABLE IF EXISTS` | SQLite takes the write lock to build a log's index, on a connection's first read. We took that for a transaction with no commit | A connection's first lock is ignored |
| `facets.delete("a")`, a write in facet `b` that changes nothing, and `facets.abort("b")` | Such a write ends with no commit, just as a rollback does, and every database of the object counted | Only the instance that made the removal counts. The library reads a facet's parent from workerd's index |
| `await deleteAll(); ctx.abort()` with an alarm set, under a compatibility date at which `deleteAll()` keeps it | workerd writes the alarm back, and the abort loses that write | If nothing else has been written, the glue's `abort` deletes the alarm and the database again, which leaves no transaction. The result is stock workerd's |

Each failed every time, reset the process's other objects, and left the data undeleted.

The third fix deletes data inside `abort`, so it must never act on what an earlier turn deleted. Its flag was cleared by a chain of 200 microtasks, which can't outlast the turn. A timer or `sync()` could be held up behind
`blockConcurrencyWhile`. Code that aborted later than that in the same turn [had its deletion undone](late-abort-undoes-deletion.md).

**Tests.** `a_read_or_a_write_that_changes_nothing_is_no_lost_turn` and `an_object_may_delete_itself_and_abort`.

**Why we missed it.** The model's turns all wrote, under one compatibility date. It looked for losses, and accepted any call that failed.
