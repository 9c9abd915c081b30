# A log line that could not be written ended the process

**Found by.** A model tester of release 0.2.1, of the design.

**How it showed.** With the log on a closed pipe or a full disk, the next line aborted the process. One node's death then ended every coordinator and node. A reader that only stalled stopped the failover.

**Cause.** Lines were written in the caller, even under the leader's lock. The subscriber reported a failed write with `eprintln!`, which panics, and panics abort.

**Fix.** `tracing-appender` writes lines from a thread of its own, and drops them once 16,384 wait. The installer's progress lines ignore failures too.

**Test.** `surroundings::a_failover_needs_no_line_of_any_log`, on `/dev/full` and on a full pipe.

**Cost.** A process that is killed may lose its last lines, and nothing counts dropped ones.

**Wrong guesses and what is left.** Waiting briefly for each line would have kept logs in step with answers. It was rejected by argument: a failover logs hundreds of lines under one lock, and on a busy machine each would wait for a core.
