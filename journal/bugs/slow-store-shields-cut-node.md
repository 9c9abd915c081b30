# On a slow store, a node that was cut from it kept its shards

**Found by** a model tester with a proxy that delayed every put by 550 ms.

**How it showed.** One owner lost the store. Its objects hung for the whole cut, and it stayed ready, while the other nodes saved their writes.

**Cause.** A node was blamed for a stalled log only while the leader's probes took under 0.5 s, however long the stall.

**The fix.** A log that has stalled for 6 s is also its node's fault if every probe of the last 4 s worked, and none of the last 8 s took over 1 s. A store that loses answers has such probes, since a second request goes out after 1 s.

**Test.** `an_owner_that_is_cut_from_a_slow_store_loses_its_shards`.

**Cost.** A store that holds one node's puts for 6 s, and answers the leader's in 1 s, now costs that node a failover. On a slower store a cut node still keeps its shards, but a failover there would take over 15 s too.
