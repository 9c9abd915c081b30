# A restore drill ran the original's alarms, queues, Workflows and cron triggers

**Found by** a model that listed the documented risks which plain use meets. It was in every release with `restore`.

**How it showed.** A restored cluster beside its original ran all that was due a second time, so it could charge customers twice. The manual said to keep it off the network.

**Fix.** `restore` marks each tenant as in a drill, unless it is given `--live`, and `tenant go-live` clears the mark. The services treat it as a suspension, and the node wakes no object for its alarm.
workerd runs the alarm of an object that has been called by itself, so the glue sets that one 15 s later instead. A process is replaced when its tenant goes live, as for a new limit.

| Option | Why not |
| --- | --- |
| Restore tenants suspended | A drill could then check nothing without running everything |
| Have the alarm wait in the glue, as in a hand-over | workerd gives an alarm up after its time limit and six retries, so a long drill would lose it |
| One mark for the cluster | A tenant that is made for the drill, or the one that was really lost, could not run alone |

**Cost.** A real recovery has one more step, and nothing scheduled runs if that is forgotten. `restore`, `tenant list` and `doctor` all say so. `getAlarm()` shows the later time.

**Test.** `a_drill_runs_no_alarm_queue_or_workflow_until_it_goes_live`. Cron triggers and mail pass the same check as queues, and have no test of their own.
