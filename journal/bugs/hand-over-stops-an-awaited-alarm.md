# A hand-over stopped an alarm that its object's own work waited for

**Found by** a model tester of hand-overs, as the control of [another find](alarms-stall-a-move.md).

**How it showed.** Orders wait in `waitUntil` for their object's next alarm, which pays a batch. A drain left 2 or 3 of them unpaid, and logged that.

**Cause.** A leaving object started no alarm, unless another object's call was open to it. Otherwise alarms that follow each other would leave no moment without work.

**Fix.** A due alarm waits in the glue while its leaving object has `waitUntil` work. If some is left 4 s before the cut, that one alarm starts. None starts once `[onHibernate]` has, since the hook would miss what it changed.

**What the first form broke.** It counted all promised work. A model tester of hand-overs found that alarms which each left 5 s of work then earned a last alarm, whose own work was cut in every deploy.
Now a `fetch` doesn't count, and an instance whose alarm has ever called `waitUntil` gets no last alarm. An async context tells that call from an order that comes while the alarm runs.

| Rejected, on paper | Why |
| --- | --- |
| Let alarms start whenever there is promised work | Alarms that each leave `waitUntil` work behind would never stop, and that work would be cut instead |
| Start the last alarm at once | Any short payment would let a long alarm start, and stall its group |

**Cost.** Such orders stall their object's callers for 4 s and the alarm's own time. An object whose `waitUntil` work takes over 4 s for another reason now starts a due alarm too.
If that alarm needs more than the 4 s that are left, it is cut, logged and run again, and the object's sockets close. Work that it leaves behind has the same 4 s.

**Left.** Orders are still cut if their object's alarms call `waitUntil`. Work that needs two more alarms is still cut and logged, as is work whose alarm is due after the hand-over's 8 s. The expected failure is `a_deploy_lets_work_finish_that_waits_for_two_of_its_objects_alarms`.

**Tests.** In `objects::work`: `a_deploy_lets_work_finish_that_waits_for_its_objects_own_alarm`. `a_deploy_cuts_no_work_that_alarms_keep_leaving` guards against the first form and the first rejected option.
That test failed in 1 of 60 runs, on a starved machine and before a backlog stopped counting against background work's time. Its one cut was of background work, just as the promised work had ended.
