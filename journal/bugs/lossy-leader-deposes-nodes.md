# A leader on a lossy link deposes healthy nodes (open)

**Found by** a model tester of faults (`lossy-leader-deposes-healthy-nodes`).

**How it shows.** The leader's link loses 30% of its packets. It expired one healthy node, sealed its log over the same link in 6 s, and that node's objects stalled for 9 s. In the simulation, 11 seeds of 12 depose a node.

**Cause.** TCP's back-off holds one node's renewals for over 3.2 s while the others' arrive. To the leader that is one dead node.

**Not fixed.** The node's peers know better, but they report only whom they can't reach, and late. If they vouched for it, the leader could wait. That would also delay the failover of a node
that has lost only the leader and the store, and the deploys that wait for it, so it needs a rule for those first. We did not build it.

**Test.** `expected_failure_a_leader_on_a_lossy_link_deposes_no_node`.
