# A seed did not fix a run of the storage model

**Found by** CI, through [a flaw that the model missed once](storage-model-missed-a-flaw.md).

**How it showed.** All of 8 seeds ended differently when run twice in one process. So a seed that failed in CI could not be replayed, and each run tried other schedules.

**Cause.** tokio's `watch` spreads its waiters over eight lists at random, and wakes them list by list. The runtime's seed for that can be set only in an unstable build.
The order of the woken tasks decides who draws which random number from the model's own source.

**The fix.** The storage tests run on a machine that passes wake-ups to tokio in the order in which the tasks began. The simulation's executor already sorted them.

**Wrong guess.** The semaphores that a whole process shares, since the model runs eight seeds side by side. It never waits on them.

**Test.** `model::a_seed_fixes_its_run`.

**Cost.** None in the product. `Env::paused` is unchanged, so other crates' tests on paused time still have that freedom.
