# A node that had not joined answered nothing on its admin port

**Found by** a model tester of the operator's tools.

**How it showed.** A node was restarted while no coordinator led. `/ready` and `/metrics` gave no answer, and `status` ended after 180 s with "operation timed out". Only the node's log said what it was waiting for. No data was at risk.

**Cause.** The node bound its ports early, and served them only once it had joined.

**Fix.** The admin port is served from when it is bound, and its routes are replaced as the node gets further. It answers 503 with what the node waits for: its bucket, and then a coordinator. `/metrics` works from the second of those.

**Test.** `a_node_that_has_not_joined_says_that_it_is_not_ready`.
