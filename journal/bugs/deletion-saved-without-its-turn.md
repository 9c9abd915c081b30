# `deleteAll()` was saved without the writes of its turn

**Found by** model testers of 0.2.1, in five ways. The manual admitted a sixth, after `ctx.abort()`.

**How it showed.** Objects that call `deleteAll()` and write again in one turn came back with neither their old rows nor their new ones. A plain
deploy emptied 8 to 14 of 40. So did a drain, a full disk, a throw in `blockConcurrencyWhile` and an exhausted heap.

**Cause.** workerd removes the files at once, and commits the turn's writes on a later turn of its loop. The library committed the removal at the first of
three moments, and none of them proves that those writes are in:

- The object's next commit, which may be another facet's.
- A poll that found no transaction open, which is also what a rollback leaves.
- A poll 2 s after the transaction began, though its commit was still queued behind other objects' slow turns.

**Fix** (`preload/removals.rs`). After a removal the library commits nothing of the object while the instance that made it has writes outstanding.
If that closes without them, the process ends, and the object comes back from its last commit. There is no timer for an open transaction.

Two things can't be seen from file calls, and each needed its own answer:

| Looks the same | Answer |
| --- | --- |
| A turn that ends after `deleteAll()`, and one that runs out of heap before its first write | The library marks a removal with no write after it as *bare*. The node commits it only once the glue has answered a check, which a replaced isolate fails |
| A reset instance that keeps its transaction open, and a `storage.transaction()` that awaits a request which the gate holds for this very removal | After `deleteAll()` the glue opens an empty transaction ahead of any explicit one. So the first transaction is always the turn's own, and must commit before the loop is idle |

The second answer doesn't reach `facets.delete()`, which may be called inside an explicit transaction. There a transaction that is open at an idle poll is
taken for an explicit one. We could not make that go wrong: with streams and stubs held, the pinned workerd closed the database before it was idle after an abort, a throw and a failed constraint.

Removals can now overlap without end in a busy process. The gate used to wait for a moment when no object was part-way through a commit, so it now waits
only for the commits that began before its output (`intake/unfinished.rs`).

**Tests.** `objects::turns` runs random turns of an object and two facets at once, with random endings and kills, against a model in which each turn is whole or absent.
It failed in its first round on the old code. A second test runs every ending with every kind of removal, and two more show that honest patterns don't end the process.
The differential case `abortAfterDeleteAll` demanded stock workerd's loss, and was removed in favour of these.

**Cost.** A lost turn resets every object in its process, and its caller gets a retryable error in place of the abort's own message. An alarm that does this uses its retries,
like any that ends its process. A bare removal waits for one more round trip to the process.

**What failed, and wrong guesses.**

- The first version [took three honest patterns for lost turns](honest-turns-taken-for-lost.md).
- Resetting only the one object was designed and not built. Its next instance, or a sibling facet, may already have acted on the emptied files, and the node can't tell whose an outbound request is.
- Opening the empty transaction after every `deleteAll()` would have needed no check by the node. But `await deleteAll(); ctx.abort()`, a way for an object to destroy itself, would then delete nothing.
- We first told `facets.delete()` from `deleteAll()` by the removal of the facet's log, as an earlier workerd's source has it. The pinned build doesn't remove that, so a facet that was
  deleted and made again ended its process in its first slow transaction. The test of honest patterns caught it. The sign is now the closing of the facets' index.

**Later.** [A transaction with a removal inside it could stall, or be split](facet-deleted-inside-a-transaction.md).
