# A drain that lost its leader cut its stragglers' payments

**Found by** a model tester who checked a record of calls against the promises.

**How it showed.** A node was draining, and its shards had left. The store then stalled for 5 s. The node exited with 0, and 58 of 235 confirmed payments were never finished, with no line about them. No saved write was lost.

**Cause.** A drain gives up when no coordinator has answered for 3.6 s, since it can then hand nothing over. That rule is from before stragglers, which need no leader, and keep a drain going for up to 45 s after the hand-over.

**Fix.** It doesn't give up while it has stragglers, unless the leader stays silent for those 45 s as well. That bound is for an outage of the store, in which their commits can't be saved.

**What it could break.** A node that is told to stop takes longer if it has stragglers and no leader. No invariant rests on when its process ends.

**Left.** Work that the 45 s cut has no line of its own.

**Test.** `a_drain_that_loses_its_leader_waits_for_its_stragglers`.
