# A deploy cut a stream in its first pause, and returned early

**Found by** a model tester of deploys, on [the first form of departures](../leaving-one-by-one.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An RPC's stream sent a line, and paused for 1.5 s. A deploy in that pause cut it, though not in a later one | So that an unread answer would not count as work, a call counted again only from a chunk that came 0.25 s after its answer | An RPC that stays open counts from its answer until 2 s of silence. A `fetch` needs no such rule, since its answer is its whole body |
| A deploy that waited for an object returned once a later one deferred its own update | The wait left out every object whose function's update was deferred *now* | It still waits for those that are departing. So the deferred deploy waits for them too |

The second could still happen if the later deploy came before the first had sent its objects off. [Another fix](deferred-deploy-ends-an-earlier-wait.md) has replaced this one.

Our test had a stream that sent every 0.1 s. The tests are `a_stream_in_a_result_outlasts_a_deploy_in_its_first_pause` and `a_deferred_update_does_not_end_the_wait_of_the_deploy_before_it`.
