# `export` gave an old copy's state, and succeeded

**Found by** a model tester who recorded clients' calls while the store was swapped, 1 and 4 s after the swap. It was in 0.5.0.

**How it showed.** The cluster's processes refused the copy, and `backup` waited. `export` wrote objects that lacked confirmed writes, and exited with 0. `verify`, `revert --bucket` and `accept-loss --bucket` read the buckets in the same way.

**Cause.** Only `backup` heeded objections. Even it began before one could come, and was safe only since it waits for an anchor at its end.

**Fix.** Every such command opens the buckets in one way. No bucket answers it until it has watched for an objection, as a starting coordinator does. A coordinator puts an anchor first, so that the store which it watched is the one that it then uses. A command may have keys that only read, so it takes the anchors that others put during its watch, and starts again if an anchor goes back.

| Option | Why not |
| --- | --- |
| Heed objections, and no more | The export 1 s after the swap could still come first |
| Watch beside the reading, and only delay the exit | A copy that is read and then goes again leaves no sign |
| End the watch at the first new anchor | A leader's one stray put can land in the copy |

**Cost.** 3 s for each command, or 6 s with log buckets, and a reading of `anchors/` every half second meanwhile. A command can no longer read a copy while processes object to it.

**Tests.** `commands_give_nothing_of_an_old_copy_of_*`, and `a_command_reads_nothing_from_a_copy_whenever_that_comes_and_goes`, which tries 90 timings.

**What is left.** A copy that no running process meets, as for the cluster itself.
