# One facet's work counted for every object with facets in its process

**Found by** reading, as the cost of [counting timers in facets](unseen-timers-cut.md).

**How it showed.** One facet had a timer. A deploy logged a cut for each other object that had facets, and closed its sockets.

**Cause.** The glue kept one account for all facets.

**Fix.** The props that mark a wrapped facet now name its parent. Each such facet has an account of its own below its parent's, and answers looks as an object does. So its streams, sockets and unawaited calls are seen too.

**Cost.** A promise and an account for each facet that has run, until its object leaves the process. A facet's unread answer or pending `AbortSignal.timeout` now counts as background work, so a move closes its object's sockets. A look sees only that the facet has a request open, as it has for a stream that is still being written. The expected failure is `calls::lobbies::an_object_whose_facets_answer_is_unread_keeps_its_sockets`.

**Left.** The glue wraps only classes that have a namespace. It runs no code as any other facet starts, and found no way to ask workerd whose facet is running. Those share one account as before, in which only timers and promised work are seen.

**Tests.** In `objects::work`: `a_deploy_takes_a_facets_work_for_that_of_its_own_object_alone` and `a_deploy_lets_a_facets_unawaited_call_finish`.
The expected failures are `a_deploy_tells_apart_the_facets_of_a_class_with_no_namespace` and `a_deploy_sees_an_unawaited_call_at_an_old_date_and_in_any_facet`.
