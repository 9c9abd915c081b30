# A call that reached an object after its `[onHibernate]` was forgotten

**Found by** a model tester of sockets, in [an earlier fix](hibernation-hook-skipped.md), before its release.

**How it showed.** An object counted in memory, and saved in its hook. Another object's promised work called it after the hook had run, and that count was lost.

**Cause.** The glue ran the hook once, though a leaving object still takes awaited calls.

**Fix.** Each look carries the object's count of calls begun and ended. The hook runs again if that has risen.

**What failed.** The first form had no bound. A model tester of hand-overs had a hook whose own work called its object back: it ran 123 times and was then cut.
The glue now stops after two runs in a row that each met a call. After ten runs in all it reports pending work, so the cut is logged and the sockets close.

**Cost.** One instance's hook can run more than once.

**Left.** The glue can't tell the hook's own call back from another call. If both of those two runs meet a call from elsewhere, what the second call left in memory may not be saved, and nothing is logged.

**Tests.** `the_hibernation_hook_runs_again_after_a_call` and `a_hibernation_hook_that_has_its_object_called_runs_only_twice`, in `calls::lobbies`.
