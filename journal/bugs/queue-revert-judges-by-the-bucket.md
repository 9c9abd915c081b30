# `revert` replaced a queue that still worked, and refused one that a loss had emptied

**Found by.** A model tester of [the fix that made queues revertible](damaged-queue-stays-dead.md), who followed the manual.

**How it showed.** With one bit flipped in the pack of an open queue, `revert` exited with 0, and two confirmed messages that would have been delivered were gone. And after a lost
log bucket, `revert` first asked for `accept-loss`, and then refused the queue, which was by then empty and sound. None of its 10 backed-up messages came.

**Cause.** `revert` asked whether the bucket's copy is damaged. What matters is whether replacing the queue would lose a message, which only its owner knows.

**Fix.** The owner decides, while it holds the object. It has the queue's holder save it whole, and then restores it. If that works, even from its cache, it saves the queue again
and refuses the backup's. It takes the backup's only if the queue is damaged or has no file. A queue that was merely drained has a file, so its work is not repeated. Schedules go the same way.

**Cost.** A queue that is mended this way is written twice. The import request has one more field, which 0.2.1 ignores, so its nodes refuse to replace a queue.
A queue that `accept-loss` emptied is refused once it has taken a new message, since the two are not merged.

**Tests.** `data::queues`, and `an_object_is_opened_as_lost_only_once_not_even_the_cache_has_it` in the storage tests.
