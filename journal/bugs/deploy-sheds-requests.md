# A deploy of a busy function that was slow to start refused requests

**Found by** a model tester of deploys (`deploy-sheds-requests`).

**How it showed.** A Worker that takes 1.2 s to start gets 3,000 requests a second on one node. During a deploy, 2,178 of 20,994 got 503.

**Cause.** A node turns to the new version as soon as its catalog has it, before any process runs it. Requests waited for the start *inside* admission, where they held turns and counted toward
the tenant's limit on requests in progress, just as requests that run do.

**Fix.** While a new version's first process starts, and the node still has one for another version, requests wait in a lobby ahead of admission (`admission/lobby.rs`). They then go in by order
of arrival, a quarter of the tenant's limit at a time. Letting them all in at once would pass that limit again.

**Test.** `faults::deploys::a_deploy_of_a_function_that_is_slow_to_start_refuses_no_request`.

**Cost.** Requests still wait for the start, and now so do those for the function's static assets. The lobby holds 16,384 requests for the whole node, and further ones are treated as before.

**What we rejected.** Serving the old version meanwhile would break the promise that no request reaches old code once a deploy has succeeded, unless the deploy also waited for every node's new process.

**The second half.** A model tester of the fix showed that requests which take a second or more were still refused: 845 of 12,600, at 68% of the tenant's limit. Such a request gives up its turn in
the lobby after a second, but still counts toward the limit, so two rounds of them and the new requests together passed it.

Keeping the turn until the answer would let a few long polls shut the lobby. And no rule about room at the exit works, since nobody knows how long a request will take. So the limit now queues instead:
while any request that waited is unanswered, one that finds no place waits for one. The line holds as many as the limit, for 4 s each. Once it overflows, the tenant is simply over its limit, and the line closes.
The cost is that such a tenant's first refusals after a deploy can take 4 s. The test is `a_slow_deploy_refuses_no_request_that_takes_a_second`, which failed 4 runs of 4 without this.

**Since then** the lobby has gone. Requests wait for the start, and then reach [the one queue](../one-queue.md) as any burst does.

**The tests were tied to one machine.** Their function started with a fixed number of steps, meant to take a second. On a heavily loaded machine it passed the 5 s allowed, and the
deploy was refused in most runs. They now time the loop first, and take fewer steps only where the old number would need over 2 s.
