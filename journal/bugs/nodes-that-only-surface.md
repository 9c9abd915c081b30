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

**Still open.** The longest stalls in 16 seeds, with six nodes of which two are steady:

| Pause, wake | Longest | Seeds over 15 s |
| --- | --- | --- |
| 4 s, 50 ms | 12.9 s | 0 |
| 6 s, 50 ms | 18.0 s | 1 |
| 6 s, 200 ms | 17.4 s | 1 |
| 3 s, 20 ms | 18.7 s | 12 |

A pause of 3 s never lets the lease run out, so the node must be told, and it hears only at its next waking. We did not trace the one seed at 6 s. The test is
`expected_failure_most_nodes_pausing_for_just_under_a_lease_stall_nothing_for_fifteen_seconds`.
