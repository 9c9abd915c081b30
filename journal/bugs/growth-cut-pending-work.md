# An object that grew past 32 MiB was reset under its own work

**Found by** a model tester of release 0.3.0. Release 0.2.1 passed.

**How it showed.** An order took an object past 32 MiB, and gave a payment of 5 s to `waitUntil`. The payment and the write after it vanished, with no error and no line in the log.

**Cause.** The move to a process of its own took an object for idle if it had no call and had not lately committed. Every other planned end of a grant cut such work too.

**Fix.** The node asks the process. See [pending work](../pending-work.md).

**Tests.** `objects::work`, and the hand-over's simulation with the broken variants `cuts-work` and `no-stall-for-work`.
