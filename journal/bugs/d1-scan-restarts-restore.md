# A large D1 database never came back while a query scanned it

**Found by** a model tester of large objects.

**How it showed.** After a failover, a file of 600 MB needed 37 s to arrive. A scan waited for its pages, its process was killed, and the next scan began the restore again.

**Cause.** Two things killed the process, and a kill discards what has arrived.

1. Waits for pages counted toward a query's 30 s.
2. workerd resets an object after so long a turn ("storage operation exceeded timeout"). The node took any query with no known outcome for an overrun.

**Fix.** The query's clock stops while its process waits for pages. After a reset the node already asked the process for the outcome. A process that answers at all is now kept.

**What failed.** The first attempt had only the first half, and its test still failed. Our guess at the second cause was right, and one run on a quiet machine showed it in the log.

**Test.** `a_scan_that_waits_long_for_its_pages_does_not_undo_a_databases_restore`. Its second scan runs while the store refuses every page.

**Cost.** The scan that waited still gets "D1 DB reset", and the database's other queries wait behind it. Its retry finds the pages there.
A write that waits for pages can commit after its caller was told that the outcome is unknown, as one that waits for the store always could.
