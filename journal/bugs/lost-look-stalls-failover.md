# One unanswered look held up a takeover for 30 s

**Found by** a model tester of the storage core, on real processes.

**How it showed.** The leader and an owner were killed together, and a gateway lost the answer to one of the new leader's looks for its anchor. The dead node's objects stalled for 34 s.

**Cause.** A takeover and a seal run ahead of their looks, and wait for all of them at the end. Each look is then a task of its own, outside the hedging of its request, so only the client's limit of 30 s ended it.

**Fix.** Such a look fails after 1 s, plus four times as long as its request took. The work is then done again a look at a time, as after any failed look, and those are hedged.
A copy of the look would not do: it would take another connection, which may lead to another store.

**Cost.** A look that is merely that late has the takeover or the seal done twice.

**Test.** `work_that_runs_ahead_of_its_looks_does_not_wait_for_one_that_is_lost`.
