# A node that has not joined answers nothing on its admin port (open)

**Found by** a model tester of the operator's tools. Release 0.2.1 does the same.

**How it showed.** A node was restarted while no coordinator led. `/ready` and `/metrics` gave no answer, and `status` ended after 180 s with "operation timed out". Only the node's log said what it was waiting for. No data is at risk.

**Cause.** The node binds its ports early, and serves them only once it has joined.

**Why it is open.** No fix was tried, for lack of time. The port should answer 503 with the reason until then.

**Test.** `a_node_that_has_not_joined_says_that_it_is_not_ready`, an expected failure.
