# A store that fails many requests could depose a healthy node

**Found by** the simulation, when an unrelated change shifted its seeds and `a_store_outage_deposes_nobody` failed.

**How it showed.** With 28% of requests failing or slow for 40 s, a node was dismissed for a stalled log in 2 of 96 seeds. The test's own twelve had been lucky.

**Cause.** A slot got four attempts in the 2 s that a log may stall. Each may be slow, and each after the first needs a read as well. The leader's probe has
more tries, so the bucket looked well.

**The fix.** If the store's recent puts were quick, two more attempts go out at 1.65 s and 1.8 s. A slow store gets no more than before.

**Test.** `a_store_that_was_quick_may_lose_five`.

**What is left.** It is rarer and not gone: that storm still deposed a node in 2 of 192 seeds. Each cost a failover of under 5 s.
`a_store_that_loses_six_answers_deposes_no_node` is expected to fail. To count a probe's failed first try against the bucket was considered: by arithmetic it makes this only
three times rarer, and a store that throttles the probe's key would then shield a node that really can't write.
