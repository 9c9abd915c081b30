# Waiting calls filled a node, and one tenant's failed another's

**Found by** a model tester of the call path, as two bugs. Arguments for an object that was computing grew its node by 1.5 GB. And one tenant's unread results made another's small calls fail as overloaded.

**Cause.** The limit of 256 MiB was for each connection, and a connection between nodes carries all tenants. It also missed most bytes: a line with nothing waiting took a frame of any size,
and a call's first frames went into the process's outbox without waiting for room, where they were no longer counted.

**Fix.** Each tenant has one count on each node (`calls/src/backlog.rs`). First frames wait for room while still counted. Past the limit, a call fails once it has over 128 KiB waiting. Our first rule let only one small frame wait, which refused every new call: each begins with two.

**Cost.** A tenant with several processes or peers has 256 MiB on a node, where it had that much on each connection.

**Test.** `calls::stubs::calls_to_a_process_that_reads_nothing_are_refused_before_they_fill_the_node`.
Its first form paused the process, which the watchdog kills after 1.2 s. The second raised the tenant's memory and killed the process itself, so it no longer showed that the waiting calls
can be taken afterwards. Now the object computes for 12 s under the default limits, and the same process must serve after that.
