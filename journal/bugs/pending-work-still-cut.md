# Pending work was still cut, with no line in the log

**Found by** a model tester of the change that made the node wait for [pending work](../pending-work.md).

| How it showed | Cause | Fix | Test in `objects::work` |
| --- | --- | --- | --- |
| While a function had few free places, none of 59 payments of 150 s in `waitUntil` finished | The node tried to evict each object every few seconds, found work, and called that off. Each try restarted the 12 s timer of its renewals, so workerd ended it | That clock now lasts as long as the stay | `an_object_stays_alive_while_memory_is_short` |
| Before date 2024-10-14, an object that grew while it was being called lost 39 of 292 timers | Growth was put off for unseen work, but a call's `fetch` made the look say "promised". The hand-over then waited for that alone | The hand-over itself is called off for a large object's unseen work | `growth_waits_for_unseen_work_of_an_object_that_is_being_called` |
| A deploy cut a `blockConcurrencyWhile` whose callback returned an RPC's result, or whose object had set its own socket timeout | The first is no native promise, and the second was counted where no look read | Both are counted | `a_deploy_waits_for_any_block` |
| A deploy cut a timer unlogged while a long poll was in flight | A look can't tell that call from other work, and said "none" | A cut call is logged too | `a_cut_is_logged_though_a_long_poll_hides_the_work` |
| Now and then a deploy cut a timer that no caller waited for. The suite found this one, in one run of four | An object is asked about its work both for itself and for its process. When both looks came in one batch, the second found the object poked already, did not wait for its answer, and said "none". We had blamed a starved machine for a like failure in a drain | Every look waits | `a_deploy_lets_the_timers_of_many_objects_finish` |
