# A transaction that deleted or cloned a facet and awaited I/O stalled, or was split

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

**A transaction that goes on to start the facet** could still be split. The facet is then an instance with commits and output of its own, and the transaction may be awaiting that output.

| Way | Price |
| --- | --- |
| Save the facet's commits, with the removal before them, as 0.3.0 does once the loop is idle | The transaction can be split, as in stock workerd. In a busy process it stalls for 30 s |
| Hold its output until the transaction ends | One that awaits it never ends |
| Keep its commits back with the transaction, and let its output go | It could tell of a write that is undone, which breaks the gate's invariant |
| Throw when it starts the facet | The rollback keeps the removal, so the split becomes certain |
| End the process | Nothing is saved, but the error is retryable, and each retry resets the neighbours |
| **Make the change only as the transaction ends, and throw if it gets the facet first** (`calls/staging.js`) | Chosen. Such a transaction now always fails, with an error that says what to do. A clone in any transaction is copied twice |

A clone can't simply be put off, since its source may change meanwhile: copying a facet and then migrating it is an obvious use. So it is made at once under a hidden name, and cloned from there at the end.
That also lets a transaction clone from a facet that it has replaced. `facets.get` itself throws, though a stub starts nothing until it is called. Otherwise a call that nobody awaits would be cut, without a word, by the late deletion.

`a_transaction_that_starts_the_facet_that_it_replaced_is_refused_and_saves_nothing` and `a_transaction_that_clones_from_the_facet_that_it_replaced_is_whole_or_absent` test it.
The first caught our first version, which left a facet broken once its start had been refused.
