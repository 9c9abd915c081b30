# Open: a hand-over stops an alarm that its object's own work waits for

**Found by** a model tester of hand-overs, as the control of [another find](alarms-stall-a-move.md).

**How it shows.** Orders wait in `waitUntil` for their object's next alarm, which pays a batch. A drain left 2 or 3 of them unpaid, and logged that.

**Cause.** A leaving object starts no alarm, unless another object's call is open to it. Otherwise alarms that follow each other would leave no moment without work.

**Not tried.** Let an alarm start while the object has promised work. Alarms that each leave `waitUntil` work behind would then never stop, and that work would be cut instead. So the glue must first know which work an alarm has left.

**Expected failure.** `objects::work::a_deploy_lets_work_finish_that_waits_for_its_objects_own_alarm`.
