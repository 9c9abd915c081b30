# A cut from a draining node was never judged

**Found by** a model tester of moves, before any release had it.

**How it showed.** A node drained while its objects had 29 s of work, and was then cut from one node that was not its heir. Calls through that node failed for 25 s, and it stayed ready. The promise is 15 s.

**Cause.** The leader left draining nodes out of its verdicts on cuts, since they used to be gone in a moment. The heir still heard the stragglers, and so kept listing them.

**Fix.** A draining node is kept for its stragglers only while the nodes that serve can reach it. After 3.2 s of reports from one that has lost no cut itself, it is dismissed, and the heirs take its objects.
Its work is then cut. To drain the other end instead would take a sound node out for the sake of one that is leaving.

**Test.** `a_node_that_stops_is_kept_for_its_stragglers_only_while_those_that_serve_can_reach_it`.
The tester's script no longer reaches this, since a node that stops now waits for its objects' work before it drains. So the fix has not been seen on real nodes.
