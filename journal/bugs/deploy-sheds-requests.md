# A deploy of a busy function that is slow to start refuses requests (open)

**Found by** a model tester of deploys (`deploy-sheds-requests`).

**How it shows.** A Worker that takes 1.2 s to start gets 3,000 requests a second on one node. During a deploy, 2,178 of 20,994 got 503.

**Cause.** A node turns to the new version as soon as its catalog has it, before any process runs it. Requests pile up behind the start until they pass the tenant's limit of 2,048 in progress. We read that, and
did not trace which limit refused them in the case.

**Not fixed.** Serving the old version meanwhile would break the promise that no request reaches old code once a deploy has succeeded, unless the deploy also waited for every node's new process. We did not build that.

**Test.** `faults::deploys::a_deploy_of_a_function_that_is_slow_to_start_refuses_no_request`, which is expected to fail. It lowers the limit and the load.
