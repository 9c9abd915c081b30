# Nodes that only surfaced between pauses kept their shards

**Found by** a model tester of faults (`four-nodes-keep-pausing`).

**How it showed.** Four nodes of six slept for 6 s at a time and woke for 50 ms. On an overloaded machine objects stalled for 41 s. The simulation gave up to 18 s, and 24 s with pauses of 3 s. Its own test
wakes nodes for 700 ms, which is enough to serve.

**Cause.** With most nodes late, the fleet counts as overloaded, and each renewal starts a node's wait afresh. Whether the node had been back for long enough to serve did not matter.

**The fix.** Silences are added up until a node stays for 0.25 s. If a third of the fleet is steady, the node is expired once they come to 10.6 s. After three such silences and 7.4 s it is told to give its lease up.

**What failed.**

- Acting on two silences in a row expired a live node in 2 seeds of `nodes_that_are_short_of_processor_time_are_not_expired`.
- Counting only this term's gaps left stalls of 15.7 s, since the first leader resigns in the first pause.
- One version also applied to a node's first silence. That passed every test, but doubled the live nodes lost under stalls of 20 s (a median of 13 for 7, and 20 at worst, exactly the limit).
- Giving such nodes no shards changed nothing, and was taken out.

**Test.** `most_nodes_that_only_surface_between_pauses_lose_their_shards_to_the_steady_third`. The case's longest stall was 6.6 s, in one run with the version of the third point.

**A second fix.** With six nodes of which two were steady, pauses of 3 s still stalled objects for 19 s, and pauses of 6 s did so now and then. Tracing those seeds showed four causes.

| Cause | Change |
| --- | --- |
| Two leaders resigned in the first pauses, and each successor counted from nothing | A node counts its own pauses, and reports them |
| A node may miss a waking, so that three pauses count as one | Two are enough. Its own count is exact, so that no longer catches honest nodes |
| The renewal that was refused still restarted the wait for the lease | It doesn't: nothing was granted |
| The nodes joined again in their next waking, and were given their shards back | A node joins only once it has run for 0.25 s |

The first change alone left the worst stall at 18.6 s. With all four, the longest stalls are:

| Pause, wake | Seeds | Longest |
| --- | --- | --- |
| 3 s, 20 ms | 192 | 13.5 s |
| 4 s, 50 ms | 96 | 12.2 s |
| 6 s, 50 ms | 96 | 11.9 s |
| 6 s, 200 ms | 96 | 11.3 s |
| 2.5 s or 3.1 s, 10 ms | 96 each | 13.7 s |

The test is `most_nodes_pausing_for_just_under_a_lease_stall_nothing_for_fifteen_seconds`.

**A third fix was undone.** Another model tester stopped a node for 1 s and woke it for 20 ms, in a loop, and it kept its shards. Only a gap of over 1.2 s counted as a pause, and any shorter one as having run. A node's own timer is due
every 0.25 s, so we made it count any gap over 0.5 s. A model tester of that change then stopped every node for 0.55 s and woke it for 0.15 s. All were expired and none could join again, so every object was down
for as long as it lasted, where the longest stall had been 0.7 s. The leader still took such nodes for steady heirs, and a node joins only once it counts no pause.
Such a node now reports a [defect](../judging-by-work.md) instead, which drains only a few nodes and keeps none from joining. The tests are `an_owner_that_runs_for_a_moment_each_second_loses_its_shards`
and `a_defect_that_many_nodes_share_drains_none`.
