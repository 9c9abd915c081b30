# `doctor` passed a cluster whose nodes could not join

**Found by** a model tester of the operator's tools, with nodes whose log bucket was lost.

**Cause.** It asked only the nodes on the map.

**Fix.** It also fails for a node on the roster that answers, and stays off the map for 5 s. It then takes that much longer.

**Wrong guess.** Our first test only emptied a running node's log bucket. That node was not expired in 90 s, so it never had to join.

**Test.** `a_node_that_runs_but_cannot_join_fails_the_checkup`.
