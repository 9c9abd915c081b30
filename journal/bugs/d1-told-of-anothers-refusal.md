# A D1 call could be told that its write was undone, when another's was

**Found by** reading: a model tester left it as a lead. We could not make it happen.

**Cause.** The owner knows only how many commits of a process were refused for want of disk. Queries took turns, but an import didn't. So a query's refused commit, which resets the object, could take the answer
of an import beside it, and the reverse. The count was also read after asking for the outcome, which opens the database anew and may write.

**Fix.** Imports and exports take the database's turn too, and the count is read before asking. A query's time limit no longer has to make room for a transfer.

**Test.** `services::disk_shares::only_the_call_whose_write_was_refused_is_told_that_it_was_undone` runs such calls side by side. It passes on 0.3.0 too, so it guards the order and doesn't show the fault.
