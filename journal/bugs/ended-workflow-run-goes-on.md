# A terminated Workflow's step went on

**Found by** a model tester of Workflows.

**How it showed.** A step booked seats with one `fetch` on an object each. After `terminate({ rollback: true })` had returned, and the rollback had freed the seats, it booked the rest.

**Cause.** A run was ended by ending its response. `waitUntil` keeps a request alive past that, and the glue itself uses it for each `fetch` on an object.
And the partition freed the instance at once, so a rollback or a restart could begin before the old run's node had heard anything.

**Fix.**

- The driver calls `ctx.abort()` when its node stops the run, and when a run ends in any way with a step's callback still running. A run that ends at rest keeps its `waitUntil` work, such as a flush of traces.
- An order marks the run as stopping. It stays its node's until that has seen the response end and says so, or is sealed. Only then is the instance due again, or deleted. Such an end counts as no crash.
- `terminate()` and `delete()` wait for that, for up to 30 s, and otherwise say that a step may still be running. Terminating all instances does not wait.
- The same mistake was inside a run: an attempt past its time limit went on beside its own rollback. That run is now stopped, and the next one rolls back.

**A regression.** A model tester of this fix found that stopping such a run [lost the rollbacks of inner steps](workflow-inner-steps-in-replays.md), and the fields of the error that handlers get.
A run that has either first waits for the late attempt: 30 s for the fields, and 10 minutes for inner rollbacks. At first its rollback then went on beside the attempt. Now the run is stopped after all, and the next has the fields if it throws the same error again.
The tests are `a_late_attempt_costs_no_inner_rollback_and_none_of_the_errors_fields` and `an_attempt_that_outlasts_its_rollbacks_patience_is_stopped`.

**Left aside.** Aborting whenever a run drops off its node's list would need no mark. But that list can overtake the answer to a run's own last question, and a complete instance would lose its `waitUntil` work.

**Cost.** `terminate()` takes a few more puts, and waits out a failover. A run that ends beside a running callback, such as a race's loser, loses its `waitUntil` work too.
A node of the last release never says that a run has stopped, so nothing is waited for before format 4.

**Tests.** Those in `services::workflows::stopping`, and `no_rollback_or_restart_begins_until_the_last_run_has_stopped_or_its_node_is_sealed`.
