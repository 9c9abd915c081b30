# A leader that heard no node could keep its term for 512 s

**Found by** a model tester who read the code. We confirmed it in the leader's tests, and not on real processes.

**Cause.** With every node silent, coordinators take turns, and each turn doubled up to 512 s. If the nodes then came back cut from that leader alone, they could not join until its turn was over.

**The fix.** A turn lasts 10 s at most.

**Test.** `a_leader_that_hears_nobody_makes_way_soon_however_many_did_before_it`.

**Cost.** While every node is down after a crash and a coordinator runs, there is a new term, with its small claim file, every 10 s. Nodes that were stopped by a signal leave the map, and cause none.
