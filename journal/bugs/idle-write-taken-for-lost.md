# A write that changes nothing is taken for a lost one (open)

**Found by.** A model tester of the fixes for [removals](deletion-saved-without-its-turn.md) and [streams](stream-tells-of-undone-write.md), which caused it.

**How it showed.** A facet put a value that was already there, and its parent aborted it. The parent's own `fetch` then failed as retryable, and its WebSockets closed. After a removal, the same
ends the process and undoes the removal. So does `deleteAll()` and then a throw in `blockConcurrencyWhile`, with an alarm set, at dates when that keeps the alarm. A parent also
can't answer a `fetch` after catching the failure of a facet that really lost writes. No confirmed write is lost, and 0.2.1 completes all of these.

**Cause.** By reading: such a transaction writes no page, so the library can't tell its commit from a rollback. It counts as committed only once the event loop has polled, and an instance that closes first seems to have lost it.

**Fix.** None has been tried yet. The two fixes stay, since they end lost data and a wrong answer, and this gives errors.

**Test.** Both tests of `objects::idle_writes`, as expected failures.
