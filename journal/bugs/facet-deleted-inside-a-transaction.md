# A transaction that deleted a facet and awaited I/O stalled, or was split (open for clones)

**Found by** reading, as a lead of [the fix for removals](deletion-saved-without-its-turn.md). The split was found while fixing the stall.

**How it showed.** `storage.transaction()` called `facets.delete()` and then awaited another object. In a process that was never idle, the call failed after 30 s. In any other, a reset after the await kept the deletion and lost the writes.

**Cause.** The removal waited for the transaction, the gate held the call for the removal, and the transaction awaited the call. An idle loop ended that wait by saving the removal alone.

**Fix** (`preload/postponed.rs`). The library doesn't report such a removal until its transaction ends. The node then has nothing to hold the call for, and a loss ends the process as for any removal.
The object's other facets commit meanwhile, as if the removal came later.

| Option | Why not |
| --- | --- |
| Save the removal after 2 s | It splits the transaction in a busy process too |
| Let the node pass output, and keep the removal uncommitted | Other facets' commits, and the checks of pages read from disk, wait in the same change. The gate would need a new state |

**Tests.** `a_transaction_that_deletes_a_facet_may_await_a_call_in_a_busy_process` and `a_transaction_that_deletes_a_facet_and_awaits_is_whole_or_absent`.

**Still open.** The node must hear of a removal before it hears of that file again. So a transaction that clones a facet, or starts the one that it deleted, behaves as before
(`a_transaction_that_clones_a_facet_and_awaits_is_whole_or_absent`, an expected failure). A clone's pages could be postponed too. A new facet's commit can't, since its answer must wait for it.
