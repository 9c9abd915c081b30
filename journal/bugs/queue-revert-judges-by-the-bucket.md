# `revert` replaces a queue that still works, and refuses one that a loss has emptied (open)

**Found by.** A model tester of [the fix that made queues revertible](damaged-queue-stays-dead.md), who followed the manual.

**How it showed.** With one bit flipped in the pack of an open queue, `revert` exited with 0, and two confirmed messages that would have been delivered were gone. And after a lost
log bucket, `revert` first asked for `accept-loss`, and then refused the queue, which was by then empty and sound. None of its 10 backed-up messages came.

**Cause.** `revert` asks whether the bucket's copy is damaged. What matters is whether replacing the queue would lose a message, which only its owner knows.

**Fix.** None has been tried. The owner should take the backup's queue only if it can't open its own, or that is empty, in the step that replaces it.

**Test.** `data::queues`, two expected failures.
