# A log line that could not be written ended the process

**Found by.** A model tester of release 0.2.1, of the design.

**How it showed.** With the log on a closed pipe or a full disk, the next line aborted the process. One node's death then ended every coordinator and node. A reader that only stalled stopped the failover.

**Cause.** Lines were written in the caller, even under the leader's lock. The subscriber reported a failed write with `eprintln!`, which panics, and panics abort.

**Fix.** A thread of its own writes the lines, which are dropped once 8 MiB wait. A process that ends gives them, and its error, one second. The installer's progress lines ignore failures too.

**Test.** `surroundings::a_failover_needs_no_line_of_any_log`, on `/dev/full` and on a full pipe.

**Cost.** A process that is killed may lose its last lines, and nothing counts dropped ones.

**Wrong guesses and what is left.** The first fix used `tracing-appender`, and a model tester of it grew a node by 490 MiB: that counts lines, and a function's may have 256 KiB. Its shutdown also prints to the stalled pipe, so SIGTERM never ended the node. The test covers an exit, but not the bound on memory. Waiting briefly for each line would have kept logs in step with answers. It was rejected by argument: a failover logs hundreds of lines under one lock, and on a busy machine each would wait for a core.
