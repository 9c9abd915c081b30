# A hand-over stopped an alarm that its object's own work waited for

**Found by** a model tester of hand-overs, as the control of [another find](alarms-stall-a-move.md).

**How it showed.** Orders wait in `waitUntil` for their object's next alarm, which pays a batch. A drain left 2 or 3 of them unpaid, and logged that.

**Cause.** A leaving object started no alarm, unless another object's call was open to it. Otherwise alarms that follow each other would leave no moment without work.

**Fix.** A due alarm waits in the glue while its leaving object has promised work. If some is left 4 s before the cut, that one alarm starts. None starts once `[onHibernate]` has, since the hook would miss what it changed.

| Rejected, on paper | Why |
| --- | --- |
| Let alarms start whenever there is promised work | Alarms that each leave `waitUntil` work behind would never stop, and that work would be cut instead |
| Start the last alarm at once | Any short payment would let a long alarm start, and stall its group |
| Learn which work an alarm has left | It needs the async context on every alarm, and still doesn't say what the other work waits for |

**Cost.** Such orders stall their object's callers for 4 s and the alarm's own time. An object whose promised work takes over 4 s for another reason now starts a due alarm too.
If that alarm needs more than the 4 s that are left, it is cut, logged and run again, and the object's sockets close. What it gives to `waitUntil` has the same 4 s.

**Left.** Work that needs two more alarms is still cut and logged, as is work whose alarm is due after the hand-over's 8 s.

**Tests.** In `objects::work`: `a_deploy_lets_work_finish_that_waits_for_its_objects_own_alarm`. `a_deploy_cuts_no_work_that_alarms_keep_leaving` guards against the first rejected option.
