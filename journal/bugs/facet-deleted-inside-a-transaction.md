# A transaction that deleted or cloned a facet and awaited I/O stalled, or was split (open if it starts that facet)

**Found by** reading, as a lead of [the fix for removals](deletion-saved-without-its-turn.md). The split was found while fixing the stall.

**How it showed.** `storage.transaction()` called `facets.delete()` and then awaited another object. In a process that was never idle, the call failed after 30 s. In any other, a reset after the await kept the deletion and lost the writes.

**Cause.** The removal waited for the transaction, the gate held the call for the removal, and the transaction awaited the call. An idle loop ended that wait by saving the removal alone.

**Fix** (`preload/postponed.rs`). The library doesn't report such a removal until its transaction ends. The node then has nothing to hold the call for, and a loss ends the process as for any removal.
The object's other facets commit meanwhile, as if the removal came later.

| Option | Why not |
| --- | --- |
| Save the removal after 2 s | It splits the transaction in a busy process too |
| Let the node pass output, and keep the removal uncommitted | Other facets' commits, and the checks of pages read from disk, wait in the same change. The gate would need a new state |

A clone waits in the same way. Its pages are read from its file when the transaction ends, and must have the checksum of a source that the node has checked.

A model tester of that fix found two more splits by reading. A second removal of the same file, as in `delete` and then `clone`, made the library report the first. And a transaction that was reset before its first write
kept its deletion, though it may have been about to write. That now counts as a lost turn.

**Tests.** `a_transaction_that_deletes_a_facet_may_await_a_call_in_a_busy_process`, `a_transaction_that_deletes_a_facet_and_awaits_is_whole_or_absent` and `a_transaction_that_clones_a_facet_and_awaits_is_whole_or_absent`.

**Still open.** A transaction that goes on to start the facet, or to clone from it, behaves as before (`a_transaction_that_starts_the_facet_that_it_replaced_is_whole_or_absent`, an expected failure). The facet is then an instance with
commits and output of its own, and the transaction may be awaiting that output. So one of three things must give:

| Way | Price |
| --- | --- |
| Save the facet's commits, with the removal before them. We do, once the loop is idle | The transaction can be split, as in stock workerd |
| Hold its output until the transaction ends | One that awaits it never ends |
| Keep its commits back with the transaction, and let its output go | It could tell of a write that is undone, which breaks the gate's invariant |
