# A Workflow's race had another winner in its replay

**Found by** a model tester of Workflows.

**How it showed.** An approval, awaited through an async helper, won a race against a deadline, and the card was charged. After a deploy the deadline won, and the order was cancelled.

**Cause.** Saved outcomes were released in order, but in one burst, so the branch with the fewest microtasks came first. And only steps that had been asked for together were ordered at all.
So the loser also won against a chain of steps, a step on a later page of the past, and a step that is reached after a timer. The second had been only a suspicion.
By reading, the first run could differ from the saved order too, since replies from the partition overtake each other.

**Fix.** `run()` gets every outcome, saved or new, in the saved order and one in each turn of the event loop.

- A replay first reads all pages for their order. It keeps 1 MiB of values, and fetches the rest again in their turn.
- It waits for the step whose turn it is. Changed code may never reach that step, so it goes on after 3 s, and waits in vain only twice in a run.
  While a `Promise.race` or `Promise.any` outside steps is open, it waits 60 s.
- The node holds a new outcome until the calls that were under way beside it have been answered.

**Left aside.** Failing an instance that misses a saved step would break every deploy that removes one, and code such as `if (Date.now() < t) await step.sleepUntil(…)`.
So I/O outside steps that takes over 60 s in a replay can still change a race, or over 3 s if the race is made by hand. The expected failure is `a_race_that_is_made_by_hand_has_its_winner_again_after_slow_work`.

**Cost.** A replay takes a timer for each step, and reads a long past twice. In one run on busy cores, 2,000 steps replayed in 37 ms against 26. Code that skips saved steps adds up to 6 s to each replay, or 2 minutes inside a race.

**Tests.** Those in `services::workflows::replays`, and `an_outcome_waits_for_earlier_calls_and_for_no_later_one`.
