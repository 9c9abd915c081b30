# `status` and `doctor` showed a healthy cluster while no change was confirmed

**Found by** the model that wrote [the wait for an unknown leader](unknown-successor.md), which caused it.

**How it showed.** Every coordinator's machine and a node were lost, and a coordinator was started elsewhere. Each deploy answered 503 until the other nodes were restarted. Only the leader's log said why.

**Cause.** The leader's status didn't include whom it was waiting for.

**Fix.** It now does, as `awaited`. After 5 s of that, which is longer than an ordinary takeover, `status` and `doctor` fail and name the missing processes, `doctor` says what to do, and the console's badge is red.
No decision of the leader has changed.

**Test.** `changes_that_wait_for_a_lost_coordinator_and_node_show_as_an_outage_until_the_advice_is_taken`, which also follows the advice. The badge has no test.

**Cost.** The status has one more field, only during such a wait. A node of 0.2.1 drops it, so the commands show nothing through such a node.
