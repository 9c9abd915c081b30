# An old note led a cluster back to writes that it had given up

**Found by** a model tester of the operator's tools, on real processes. It was in no release.

**How it showed.** An upgraded cluster was given a log bucket, and then went back to 0.4.0 by a copy from before both. It served for a while, and was upgraded again with `accept-copy`, as the manual said.
At its next whole restart it served the abandoned upgrade's values, and swept its own. A node that returned late to an accepted copy did the same.

**Cause.** A void note [gave the copy its log buckets](old-control-bucket-misses-log-buckets.md), however long that had served. The next leader that surveyed found higher epochs there, and followed them.

**Fix.** `accept-copy` records the last slot in the leaders' logs. A note gives its log buckets only while no slot follows that, and otherwise the node logs an error. The command waits 2 s before it puts its line, so that a leader which is running has saved a later slot. A model tester read that a waiting node would otherwise often come first.
The manual's step for a second upgrade now empties the data folders.

| Option | Why not |
| --- | --- |
| The leader reads `log-buckets/` at each sweep, and marks what it has passed over | A restart before that sweep still follows them |
| Go by the mark in `sweeps/last` | A leader of 0.4.0 never overwrites it |
| Compare the files' dates | A copy that is put back file by file is newer than everything |

**Cost.** A listing and 2 s in `accept-copy`, and a listing at the start of a node whose note is void. A node that starts after the leader no longer leads the copy to its first log bucket, and `status` doesn't tell of that bucket until a node starts on it.

A model tester showed that price. Against the manual's order, an accepted copy's coordinator started 5 s before its nodes, which had their old folders and no `--log-bucket`. Objects that had moved were served empty, where they had kept their writes before this fix.
An idle leader with no node saves slots too, so it passes for one that has served. We kept the fix, since the older bug undid confirmed writes by the manual's own steps, and this one leaves the log bucket's files in place. It has no test of its own.

**Tests.** `a_late_nodes_note_undoes_no_write_of_an_accepted_copy` and `a_waiting_nodes_note_undoes_no_write_of_a_copy_that_is_accepted_as_it_serves`.

**What this left.** A copy that had served, and was then stopped and accepted, looked like one that was just made. [Descent](../descent.md) has since closed that.
