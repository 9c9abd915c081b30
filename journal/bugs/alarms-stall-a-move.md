# Long alarms that follow each other stalled their whole group in every move

**Found by** CI, as 20 breaches in `faults::audit::a_short_audit_finds_no_breach_and_catches_forged_ones`. 0.4.0 does not have it.

**How it showed.** Calls to objects on a healthy node took up to 7.5 s during faults elsewhere. The audit failed only at times.

**Cause.** Since [awaited calls](../awaited-calls.md), a running alarm is promised work, and a move holds its group's calls until that has ended. The audit's walkers set their next 12 s alarm as each ends.
So the wait before a move saw one alarm out, and the hold met the next, stalled everyone for 8 s and cut it. In two runs with logs, nearly every move of a group with walkers did that.
The audit counts it only if the group is on healthy nodes before and after. CI kept no logs, but its record fits a move whose heir drained or died, so that the group stayed.

**Fix.** No caller brings an alarm, so holding callers does nothing to end one. Just before its hold, a move finds the alarms that have run for 1.5 s, keeps their objects from starting another, and gives them their 8 s while everything serves.
One that is still running then counts as background work. The same alarms finish as before. In the audit, holds went from 8 s to under 0.8 s.

| Rejected | Why |
| --- | --- |
| Count an alarm as background work again | It would cut and repeat every alarm that has over 0.4 s to go |
| Stop alarms from the start of the 30 s wait | They would be 30 s late. A stopped alarm uses up workerd's retries, and that wait has no bound while there is no leader |
| Count a chain of alarms as one job, promised for 30 s | Each move, deploy and failover begins a new chain |

**What the first form broke.** A model tester of hand-overs found these, before their release.

| Fault | Change | Test |
| --- | --- | --- |
| It stopped every alarm of over 0.4 s until all tenants' had ended. Orders that waited in `waitUntil` for their object's next alarm went on being confirmed, and 19 of 114 were cut | Promised work lifts the pause. Alarms of under 1.5 s or over 30 s are left to the hold | `a_move_that_waits_for_long_alarms_lets_its_other_objects_alarms_run` |
| It came after the node's check that there is a leader, so shards could be released with none for 17 s longer | It comes before. A pause lapses after 2 s unless it is renewed, since that check can take any time | `a_move_that_loses_its_leader_while_it_waits_for_alarms_gives_up_no_shard` |
| Found by a second tester: a pause threw, which workerd counts as a try. The alarm then sat in its back-off while orders waited, and 4 to 15 of 107 were cut. With no leader for 170 s, alarms that then failed four times were cleared | A paused alarm waits in the glue. The tester's script then had 1 order cut, as before any pause. [That wait had a bug of its own](deleted-alarm-runs-after-pause.md) | `a_move_that_pauses_an_alarm_uses_none_of_its_retries` |
| It waited in each of a drain's batches, even for alarms that were over 30 s old. With 18 tenants the drain took 246 s, where it had taken 97 | Those are left to the hold. It takes 105 s | `a_drain_does_not_wait_again_for_alarms_that_have_run_for_30_s` |

**Wrong guess.** We suspected the latest changes to sockets in hand-overs. The build from before them stalls in the same way. One run's stall of 24 s came from [the sieve](hand-over-holds-a-webhook.md), which renewed those 8 s, and is gone.

**Cost.** A move takes up to 17 s longer while its objects serve, if they have long alarms, and up to 3 s if they have short ones. The next alarm of an object that had a long one is late by as much. A sale's move took 26 and 33 s, against 11 and 22 s before, while its callers' longest stall fell from 8.1 s to 1.5 s.

**Left.** A drain waits in each batch, as its holds did, so many tenants with younger long alarms can still take it past the unit's 150 s. The hold still waits for an alarm in an urgent move, off a node that has a fault, or if the object had a call open or promised work as its next alarm began. The expected failure is `a_move_stalls_nobody_for_the_alarms_of_objects_with_long_polls`.

One wait also covers all the tenants that move together, so one tenant's paused alarms stay paused for another's. The expected failure is `a_move_keeps_no_tenants_alarms_paused_for_those_of_another`.
We did not build a wait for each group. All their holds begin together, after one check for a leader, so a group that had finished would start its next long alarms and meet its hold with those. The check and the hold must become each group's own first.

**Tests.** In `objects::work`: `a_move_stalls_nobody_for_long_alarms_that_follow_each_other`, `a_move_that_meets_a_deploy_stalls_nobody_for_long_alarms` and `a_move_lets_alarms_of_some_seconds_finish_while_their_neighbours_serve`.

That expected failure did not show in the full run on 273f9ab, though the node's log has a hold of 6.9 s. We infer that all eight objects that the test calls were on the other node, which happens once in 256 runs.
It now calls twenty. So do the passing tests that share its measure, which had the same blind spot.
