# An alarm that was deleted while a move had paused it ran anyway

**Found by** a model tester of hand-overs, in [an earlier fix](alarms-stall-a-move.md), before its release.

**How it showed.** During a drain, 8 to 12 of 40 jobs started just after a confirmed `deleteAlarm()`, or a `setAlarm()` that put them off. `getAlarm()` gave null for an alarm that had not begun, so code that then set a later one lost the due run.

**Cause.** A paused alarm waits in the glue, inside workerd's alarm event. To workerd it is running, and nothing stops an alarm that is running.

**Fix.** While it waits, `getAlarm()` gives its time. A `setAlarm()` or `deleteAlarm()`, in a transaction too, ends the wait without the handler. So does a `deleteAll()` that deletes alarms.
The glue then throws, and doesn't return. workerd tries the alarm again only if it is still the saved one, as after a rollback.

| Rejected, on paper | Why |
| --- | --- |
| Pause by throwing, as at first | It uses up retries, and work that comes to need the alarm waits out the back-off |
| Start the handler before any call's own code | The glue sees no RPC begin, and timers can set alarms too |

**Cost.** Each such change shows as one uncaught exception, "This alarm was deleted or set again before it began." One that is rolled back uses a retry. The alarm methods and `transaction` pass through one more proxy.

**Tests.** In `objects::work`: `a_move_that_pauses_an_alarm_lets_it_be_read_deleted_and_put_off` and `a_move_that_pauses_an_alarm_runs_it_if_its_deletion_is_rolled_back`. `deleteAll()` has none.
