# What a replay loses of a step inside another

**Found by** a model tester of Workflows. Both bugs are still open, and the second does less harm than it did.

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

**An attempt that failed** (bd6e23f0) made both programs fail with a clear error. As an attempt with inner steps ended, the driver collected garbage, and saved the names of those whose promises were still held.
A later run that came to a new step of such a name ended the instance.

It caught the first program. But a model tester then showed four ordinary helpers that it failed too, since a promise that can be reached need never be used again. A rollback's closure held it, or a timeout on `AbortSignal.timeout` or `scheduler.wait`, or a running sibling.
It also missed a program that keeps the *result*. Failing sound instances is the worse bug, so we took it out. `a_helper_that_two_steps_use_is_not_taken_for_a_shared_step` guards against another such try.

The expected failures are `an_inner_step_that_two_steps_share_runs_once` and `an_inner_step_whose_result_two_steps_share_runs_once`.

## An inner step's rollback is lost

Its handler is a closure that only the outer callback makes. After a replay the rollback waited 30 s for it, failed, and so stopped the rollbacks of all earlier steps, and `status()` said nothing.

It now fails at once as `RollbackLost`, the earlier steps are still rolled back, and `status().rollback` has the error. The handler itself can't be had without calling the outer callback again.
Doing that with its I/O refused would need a way to stop every binding for one piece of code, which workerd lacks. Refusing rollbacks on inner steps would break those that work, in instances that never replay.

**An attempt that failed** called the saved outer callback again, just before the rollback, with its inner steps answered from the past. The handler was found, and `status()` said that the rollback was complete.
But our outer step made a random key, charged under it, and sent a receipt. After a deploy the receipt was sent twice, and the refund named a new key that had never been charged.
Refusing the callback's I/O would stop only the first of those. A wrong refund that is reported as done is worse than `RollbackLost`, so we dropped it.

The expected failure is `an_inner_steps_rollback_runs_after_a_replay`. It also checks that the earlier step is rolled back.
