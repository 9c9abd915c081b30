# A large D1 database never came back while a query scanned it

**Found by** a model tester of large objects.

**How it showed.** After a failover, a file of 600 MB needed 37 s to arrive. A scan waited for its pages, its process was killed, and the next scan began the restore again.

**Cause.** Waits for pages count toward a query's 30 s, and the kill discards what has arrived.

**What we tried.** It is still open. We stopped the query's clock while its process waits for pages. A scan that was held for 33 s still failed, and the tester's case served no scan in 110 s,
though its second restore finished. Both ran once, on a starved machine, and the change was not kept.

**Next.** We guess that workerd resets the object after so long a turn, as it does after a long import. The node would take that for an overrun, and kill the process.
If so, it should spare a process that still answers.

**Test.** None yet.
