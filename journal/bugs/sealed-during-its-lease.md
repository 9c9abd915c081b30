# A node that was sealed during its lease could confirm writes that were lost

**Found by** a seed of the simulation, during work on the fence. It was in no release.

**How it showed.** A live node's connections were refused, on a store that had stopped honouring conditions. Its log was sealed at 3.42 s, and it confirmed writes until 4.39 s.

**Cause.** To shorten failovers, 0189805 settled the log of a node that seemed to have exited after 2 s of silence, and kept only the assignment for the lease's end. We took a seal to be safe at any
time. That is true of the first fence alone. The second is a mark that a node looks for only once its lease has lapsed, so it rests on no log being sealed before then.

**Fix.** The change was reverted. Reading the seal's slots again after the lease might mend it, but the gain was [0.2 s at most](../failover-at-peak.md).

**Test.** The whole simulation had passed with the bug, and showed it only when another change redrew its seeds. So `no_log_is_sealed_while_its_lease_runs` now plays that very scene, and must catch the bug as the variant `early-seal`.
