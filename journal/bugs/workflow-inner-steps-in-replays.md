# What a replay loses of a step inside another

**Found by** a model tester of Workflows. Both are narrowed, and neither can be closed.

A replay does not call a saved step's callback. Whatever that callback left in memory is gone.

## An inner step that two steps share runs twice

`made ??= step.do("create customer", …)` is first reached inside `deposit`. After a replay `made` is empty, so `balance` takes the step again under its own name, and a second customer is created.

No engine can get both of these programs right. They differ only in a variable that it can't see:

```js
const made = {};
const customer = (key) => (made[key] ??= step.do("customer", create));
await step.do("a", () => customer("a"));
await step.do("b", () => customer(IS_SHARED ? "a" : "b"));
```

With a replay between the two steps, both make the same calls with the same functions, and both have kept the inner promise. One needs the saved result and the other a new one.

| Option | Why not |
| --- | --- |
| Count names across all steps, as Miniflare does | This engine did, and [gave one buyer's charge to another](workflow-replays-and-values.md). That is the second program |
| Call the saved outer callback again | Its own effects would happen twice |
| Fail at an inner step that has a skipped namesake | Every program that uses one helper in two steps would fail after a deploy, though it follows the manual |

**Fix.** Both programs now fail with a clear error, where the first would have run a saved step again. As an attempt with inner steps ends, the driver collects garbage, and saves the names of those whose promises are still held.
A later run that comes to a new step of such a name ends the instance, unless several steps have had that name. An attempt that set a timer is passed over, since a helper for timeouts holds promises that are never used again.

**Cost.** The second program fails after a replay, though it was right. A step with inner steps takes a full collection, which runs share, and waits up to 1 s for it. The tenant's code can see the collector's function.

**A wrong guess.** The first form saved no name at all, since the driver's own timers counted as the attempt's.

**Left.** A program that keeps the *result*, or another promise made from it, leaves no trace, and still runs the step again. The expected failure is `an_inner_step_whose_result_two_steps_share_runs_once`.

**Tests.** `an_inner_step_that_two_steps_share_runs_once` and `a_helper_that_two_steps_use_is_not_taken_for_a_shared_step`.

## An inner step's rollback is lost

Its handler is a closure that only the outer callback makes. After a replay the rollback waited 30 s for it, failed, and so stopped the rollbacks of all earlier steps, and `status()` said nothing.

It now fails at once as `RollbackLost`, the earlier steps are still rolled back, and `status().rollback` has the error. The handler itself can't be had without calling the outer callback again.
Doing that with its I/O refused would need a way to stop every binding for one piece of code, which workerd lacks. Refusing rollbacks on inner steps would break those that work, in instances that never replay.

The expected failure is `an_inner_steps_rollback_runs_after_a_replay`. It also checks that the earlier step is rolled back.
