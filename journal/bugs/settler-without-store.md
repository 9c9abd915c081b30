# A failover waited for a settler that had lost the store

**Found by** a model tester of the storage core, on real processes.

**How it showed.** Six of seven nodes that declared a jurisdiction were cut from the store, the owner among them. Four cuts gave stalls of 3 s and 16 s, and twice no failover at all.

**Cause.** Only a node of the jurisdiction may read such a log. The leader asked one at random, and three more within 13 s. A quiet node doesn't know that it has lost the store, so each waited out what it took for an outage.
The search for a writer of a log bucket that the leader can't reach had the same mistake.

**Fix.** The first is still asked at once. Before any other, the leader has up to 16 test their buckets, and asks one that passes. To ask all to settle would have each read the whole log.

**Cost.** Up to 16 small puts and 0.25 s before each further try. While no node passes, the tests are repeated.

**Still open.** The shards can then go to such a node too, and each costs about 3 s. [A region whose bucket is down](heir-whose-bucket-is-down.md) is passed by. Heirs would need the same test, before shards are assigned.

**Test.** `a_jurisdictions_log_is_settled_by_the_one_node_that_still_reaches_the_store`. The two expected failures beside it show what is open.
