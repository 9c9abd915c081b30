# A call that reached an object after its `[onHibernate]` was forgotten

**Found by** a model tester of sockets, in [an earlier fix](hibernation-hook-skipped.md), before its release.

**How it showed.** An object counted in memory, and saved in its hook. Another object's promised work called it after the hook had run, and that count was lost.

**Cause.** The glue ran the hook once, though a leaving object still takes awaited calls.

**Fix.** Each look carries the object's count of calls begun and ended. The hook runs again if that has risen.

**What failed.** The first form had no bound. A model tester of hand-overs had a hook whose own work called its object back: it ran 123 times and was then cut.
The second stopped after two runs in a row that each met a call. But the glue can't tell the hook's own call back from another, so what a second call from elsewhere left in memory was lost, and nothing was logged.
Now the hook runs again after every call. After ten runs the glue reports pending work, so the cut is logged and the sockets close.

**Cost.** One instance's hook can run more than once. A hook that has its own object called runs ten times in each hand-over, and then that object's sockets close.
A model tester of hand-overs found that this reaches further in a drain. Two objects whose hooks call each other both lose their sockets, and stall their group for 4.8 s. An object that such a hook calls back through can lose its sockets too.

**Tests.** In `calls::lobbies`: `the_hibernation_hook_runs_again_after_a_call` and `the_hibernation_hook_runs_again_after_each_of_several_calls`.
That cost is an open bug, with the expected failures `a_hibernation_hook_that_has_its_object_called_keeps_its_sockets` and `hibernation_hooks_that_call_each_other_keep_their_sockets`. Under the second form the first passed, and asked for just two runs. We kept the change, since a closed socket is better than state that is lost unseen.
