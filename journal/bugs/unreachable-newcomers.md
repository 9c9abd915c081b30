# Newcomers that nobody could reach were filled

**Found by** a model tester of faults (`unreachable-newcomers-are-filled`), with two firewalled newcomers beside three nodes. 0.3.0 already drained those two. Reading how, we found the larger cases.

**How it showed.** In the leader's tests, three unreachable nodes that joined one kept three quarters of its shards for good.

**Cause.** A cut was decided by numbers alone. If over two thirds of the nodes would lose, nobody did. And newcomers that reach each other could be the larger side, and have the working nodes drained.

**The fix.** A node is a newcomer until it has had 3.2 s with no link down. One with a link down to a node that serves loses first, and is left out of the count. A new leader takes drained nodes for newcomers,
so the verdict stands.

**A wrong first version** made a newcomer lose against any older node. So while one node was cut from all the rest, each node that joined or restarted would have been drained too.
We saw that on rereading, and a model tester of the fix showed it on real processes: after a rolling restart of the four healthy nodes, the cut one had every shard.
The rule now counts only the nodes that would win without the newcomers. In the tester's case the longest gap is then the probe's own 0.5 s.

**Tests.** `newcomers_that_the_others_cannot_reach_lose_however_many_they_are`, `a_newcomer_is_not_blamed_for_a_node_that_is_cut_from_everyone`.

**A second fix.** Filling began 1 s after a join, and a cut takes about 2 s to show, so some objects moved there and back and stalled for up to 4.6 s. Renewals now name the peers that have answered, and
balancing waits until a node that was there before has reached each newcomer, for up to 3.2 s. The test is `a_newcomer_that_no_peer_has_reached_never_owns_an_object`.

A failover or a drain in those first seconds could still pick the newcomer. Making it a last resort would have sent a group abroad whenever its region's one node was replaced.
So the pool of heirs is chosen as before, and the newcomer is left out if that leaves any. The test is `a_drain_passes_over_a_newcomer_that_no_peer_has_reached`.

**One unexplained failure.** After the second version, `faults::cuts::it_can_be_called_but_cannot_call_out` failed once, at a load average of about 70, and we did not keep its output. It passed the next three runs.
We don't know the cause.
