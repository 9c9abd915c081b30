# A drain cut the running batch of a quiet queue

**Found by** a model tester of the storage services, on 2a23c7f.

**How it showed.** A consumer that had had no batch for 30 s began one of 5 s, and its node got SIGTERM. The node left after 1.9 s, and the heir ran the batch again, so four orders were charged twice.

**Cause.** A stopping node waited only for processes in which a request had *ended* within 30 s. That limit was meant for work after a response, and was applied to requests in flight too.

**Fix.** A request in flight always counts.

**Cost.** A long stream from a quiet process now holds a stopping node for up to 30 s, as one from a busy process did. A batch that needs longer than that is still cut, and comes again. The node's line for that cut spoke only of `waitUntil` work and API requests, and now names batches too.

**Tests.** `a_drain_waits_for_a_batch_that_comes_after_a_quiet_spell` and `a_drain_that_cuts_a_batch_says_so`
