# A restarted node was renamed for its dead namesake

**Found by** a model tester of [the fix for shared names](two-nodes-one-name.md), which caused it.

**How it showed.** A node was killed and started on a new address, and the leader paused for 2 s before the dead one had expired. The new one became `n2@ADDRESS`. No call failed.

**Cause.** A leader that was paused moves each node's last renewal forward, but left the time of its joining. So the dead node seemed to have been heard after its successor joined.

**The fix.** Both times move.

**Test.** `a_leaders_own_pause_does_not_pass_for_word_from_a_dead_namesake`. The tester's case passes.

**Still open, with no test.** The roster has a renamed node under the name that it was started with. Once no node has that name, `status` also lists it as `Not joined`.
