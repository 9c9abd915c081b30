# The simulation's limits under saturation are looser than the promise (open)

**Found by** a model that reviewed the tests for the list of known bugs: two limits held only on their two seeds, and a third allowed 17.2 s.

0.3.0 runs them on 24 seeds. We measured four on 96, with 60 nodes.

| Ill | Measured | Verdict |
| --- | --- | --- |
| Stalls of up to 10 s | A dead node has heirs within 13.0 s. At most 2 live nodes are lost | Holds |
| Messages up to 4 s late | Heirs within 15.0 s, which leaves them no time to start. At most 1 live node is lost | **Open** |
| Stalls of up to 20 s | Heirs after over 15 s in 91 seeds, and up to 30.3 s | **Open** |
| Stalls of up to 4 s | A live node is expired in 3 seeds: 54, 61 and 95. Without [the rule for surfacing](nodes-that-only-surface.md), in the first two | The test's "nobody" holds on its 24 seeds only |

The first three rows were measured with an earlier version of that rule, which expired more readily.

**Cause.** The leader waits for longer than the slowest live node has needed, and counts from when a dead node's last renewal arrived. [A flat limit](../slow-is-not-dead.md) lost half of the fleet, so we did not try one again.
For the last row we infer, and did not trace, that the first node to stall for over 3.2 s can be alone, and is then rightly taken for dead.

**Tests.** `expected_failure_a_node_that_dies_among_long_stalls_has_heirs_in_fifteen_seconds` and `expected_failure_late_messages_leave_heirs_their_share_of_the_fifteen_seconds`.
The limit of 17.2 s stays beside the strict one, so that the bug can't grow unseen.
