# A successor that the leader didn't know confirmed changes behind its back

**Found by** a model tester of [the fix for nodes that are cut off together](cut-off-together.md), as two bugs.

**How it showed.**

- The leader and half of the nodes were cut off from the store. A new coordinator, or a standby that the leader had forgotten, led beyond the cut and confirmed a deploy. The old side ran the old code.
- With the store paused and two of three nodes killed, the last node answered 503 to requests that call no object, though every coordinator was up. 0.2.1 served them.

**Cause.** Only the old leader held back, and it had to guess. It spoke without the store if it heard its standbys and half of the nodes. That was too little for the first case, and too much for the second.

**The fix.** The leader writes in each entry whom it must hear in order to speak: itself, its standbys and one node, or half of the nodes if it has no standby. It keeps to every such quorum that a successor
could find at the end of its log. The successor confirms no change until the quorum is broken, and hands that duty on in its own entries (`leader/rivals.rs`). It still leads, so failovers don't wait.

| The quorum is broken when | As after |
| --- | --- |
| The last entry names none | A clean stop |
| One of its coordinators' addresses leads or stands by in a later term | Any ordinary takeover, or a restart |
| One of its coordinators' machines runs another, and nothing listens at the old port | A restart with the default port, which the system picks |
| Every node of the old map has been heard, by name | New coordinators on new addresses |
| Too few are unheard, for 3.2 s | The loss of a lone coordinator with a few nodes |
| The operator declares one of its coordinators dead | A loss of power, with new hosts for the coordinators and a node's name missing |

**Rejected.**

| Way | Why not |
| --- | --- |
| An unknown coordinator may not lead | Dead nodes' objects would wait with it, though the store and a coordinator are up |
| The old leader speaks for a fixed time, and the new one waits it out | Every function would stop in any longer outage of the store, and each cold start would hold deploys up for as long |
| Telling a survivor by its incarnation | In the tester's case the node beyond the cut had been expired first, so it joined as a new one. |

**A wrong first version** waited 3.2 s even when every node had been heard, for the sake of an expired node that asks the old leader. `a_restarted_coordinator_finds_the_end_of_a_long_log_at_once` caught the delay.
Such a node now waits for a renewal from one that is in the map.

**What the fix broke.** It knew a coordinator by its address, and by default the port changes at each start. A model tester killed every coordinator and a node, restarted the coordinators, and no change was confirmed.
Hence the row for machines. The test is `a_coordinator_that_restarts_on_another_port_confirms_changes_though_a_node_is_down`.

**Tests.** In `testing/sim/tests/stale.rs`: `the_last_node_serves_through_an_outage_of_the_store`, the two that end in `confirms_no_change_while_that_leader_may_serve`, and three for the ways out.

**Cost.**

- If every coordinator and a node are lost for good, and the new coordinators are on other machines, changes take effect but answer 503 until the operator runs `leasehold declare-dead`. The leader's log says so, and so do [`status` and `doctor`](status-blind-to-unconfirmed-changes.md).
- In an outage of the store, each request on an expired node waits 1 s. A coordinator with no standby still needs half of the nodes.
- Entries have two new fields and renewals one, which 0.2.1 ignores. A successor of 0.2.1 waits for nobody.

**A rule that was wrong.** Release 0.3.0 also took the old side for dead once no node beside the successor had been running since that term, so that a cold start would confirm changes unaided. But a cluster that is cut from its store,
with only new processes beyond the cut, looks the same, and its nodes went on running old code. That side sees just a loss of power, and the other just an outage of the store. So either every function stops in such an outage, or
somebody who knows says which it is. The operator now does. One stopped coordinator is enough to break the quorum, so that is all that they need to know.
A cluster still starts, serves and fails over unaided, and confirms changes too if any coordinator's host or every node's name is back.
The tests are `a_cluster_that_is_cut_off_from_its_store_misses_no_change_of_another_that_is_started_there` and `after_a_loss_of_power_a_cluster_serves_by_itself…`.

We also weighed deleting the leader as a witness, and the quorums with it, as a model reviewer of the design proposed. That is about 350 lines, but stateless functions would stop in every outage of the store, which the promises rule out.
