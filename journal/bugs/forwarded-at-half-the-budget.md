# A node with few functions forwards at half of its memory budget (open)

**Found by** a model tester with a record of requests under faults. 0.4.0 has it too.

**How it shows.** A node with a budget of 300 MB had 12 functions of 30 MB, and forwarded four of them. When the other node was killed, a request at the healthy one got 502.
The promise is that a node in the tenant's region forwards only once it keeps 32 functions.

**Cause.** In `ingress/src/routing/homes.rs` those 32 places count only while half of the budget is free, and the node can start processes.

**What we did.** We first added both conditions to the promise, which fixed nothing. The promise is back as it was.

**Not tried.** Letting the places count until a start is refused is a change of one line, which we have not run. Handlers would then take the half in which functions get further processes for their objects, and small nodes
[have collapsed](idle-objects-keep-the-budget.md) with full budgets before. A node that can start nothing would still have to forward, or answer 503.

**Test.** `a_node_with_few_functions_forwards_none_at_half_its_budget`, an expected failure that shows only at times. It showed in five runs of five, and then not in the full run on 56bd8b3, where node0 was being relieved for lack of memory. We did not trace why, so it is marked `expected_at_times`, with its assertion unchanged. No test marks the forwarding by a node that can't start processes as a fault.
