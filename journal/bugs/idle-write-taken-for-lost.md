# A write that changes nothing was taken for a lost one

**Found by.** A model tester of the fixes for [removals](deletion-saved-without-its-turn.md) and [streams](stream-tells-of-undone-write.md), which caused it.

**How it showed.** A facet put a value that was already there, and its parent aborted it. The parent's own `fetch` then failed as retryable, and its WebSockets closed. After a removal, the same
ended the process and undid the removal. So did `deleteAll()` and then a throw in `blockConcurrencyWhile`, with an alarm set, at dates when that keeps the alarm. A parent also
couldn't answer a `fetch` after catching the failure of a facet that really lost writes. No confirmed write was lost, and 0.2.1 completes all of these.

**Cause.** The library saw only file calls. There a commit that changes nothing, a rollback, and the closing of a connection in mid-transaction all look alike: the write lock is dropped, and no
page is written. So it guessed from what came next, and [each patch](honest-turns-taken-for-lost.md) only moved the guess. It also couldn't tell a turn's own transaction from `storage.transaction()`.

**Fix.** The library asks SQLite (`preload/sqlite.rs`). It registers itself with `sqlite3_auto_extension`, and sets a rollback hook and a trace on each connection. The rule is now:

- A turn is *lost* if SQLite rolls its transaction back, or if its connection closes with a change to rows or schema uncommitted. At a close the library looks inside the transaction to see.
- A removal waits for its author's transaction. If that is lost, the process ends. Otherwise the removal is saved.
- The statement that opens a transaction shows its kind. A turn's own is waited for with no timer, and is lost if the loop goes idle first. An explicit one that only follows a removal holds it for 2 s at most.

The glue's empty transaction after `deleteAll()` is gone. Its help for an object that destroys itself at an old date now also covers a throw in `blockConcurrencyWhile`.

After a facet's real loss, the node breaks off only streams, since workerd's own gate holds socket messages and calls.

**Tests.** `differential::turns` and `turns_at_an_old_date` play 1,440 random turns each, on four stores, and compare every answer and state with stock workerd's. In `capture/tests/workerd.rs`,
twelve kinds of write are aborted with and without a removal. Also `objects::idle_writes` and `a_facets_lost_write_closes_no_socket_of_its_parent`. The mirror in the library's tests now counts a bare
removal only after a later call, as a node does, and fails on a removal that is committed unchecked.

**Cost.** workerd doesn't export SQLite, so the node reads seven addresses from its symbol table at start-up, and refuses a stripped workerd. The x86-64 and arm64 releases both have the table. Each SQL
statement costs one more call and a comparison.

**A mistake on the way.** The first version took `put(); deleteAll()` for a loss, since closing the database syncs its log between the rollback and the removal. The earlier testers' scripts
found that and the model didn't, because its three runs shared their seeds. They no longer do. The test is `a_write_that_is_deleted_in_its_own_turn_is_not_lost`.

**Options that lost.**

| Option | Why not |
| --- | --- |
| The glue reports `sync()` after each removal | Its continuation waits behind the input gate, and an abort cancels it. It can't see a facet's transaction at all |
| Tell a close from a commit by the calls between them | A failed commit rolls back first and closes later, just as an idle commit and an abort do |
| Commit the turn at the close | `ctx.abort()` is how code undoes a turn, and a heap can run out in the middle of one |

**What stays.** A turn that removes data and then really loses a change still ends its process (`a_turn_that_is_lost_after_a_removal_resets_no_other_object`, an expected failure). `INSERT OR ROLLBACK` and an `INSERT ... RETURNING` left unfinished are such turns: stock workerd resets the object too,
and keeps the deletion without the writes. A facet's real loss also broke off its parent's open streams, and its answer to a `fetch` that was under way, until
[the glue held a facet's chunks](stream-inside-a-process-tells-of-undone-write.md). We first let a response of known length pass if its head came after the loss. A model tester
showed that a head may wait at the gate from before it, and a client got "SOLD" 20 times of 20 (`a_facets_response_of_known_length_tells_of_no_lost_write`).
A row that is replaced by its equal, or inserted and rolled back by `transactionSync`, leaves a dirty page, and counts as a change.
An explicit transaction with `facets.delete()` *inside* it has no timer, since one would split it when its commit is only queued. It has [a rule of its own](facet-deleted-inside-a-transaction.md).
