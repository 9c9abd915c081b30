# A node that is back within 2 s of a silent crash is drained

**Found by** a model tester of the fixes to health, in 5 tries of 5, and in none of 4 on 0.2.1.

**How it shows.** A machine vanishes, and about 2 s later its node starts on the same address. The leader drains it as cut from its peers. It stays ready, and serves 5 to 6 s after its start.

**Cause, from reading the code.** Peers kept silence by address, so they reported the new incarnation at once. Their pings still waited on the dead connection, which TCP tries again only after 3 or 6 s.

**The fix.** When a new incarnation joins at an address that is missing pings, a peer connects afresh, and counts the misses that it reports from then. Callers still take the address for silent until it answers.
Counting afresh alone would not outlast TCP's back-off.

**Test.** `a_node_is_not_reported_for_the_pings_that_its_last_incarnation_missed`, which covers the counting and the decision to connect again. In the tester's case, none of four restarts was drained.

**Cost.** A node that joins again while it is still cut off is reported by its peers 1.5 s later.
