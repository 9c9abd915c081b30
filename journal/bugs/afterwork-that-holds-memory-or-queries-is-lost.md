# A crowd's `waitUntil` work was lost if it held memory, or only queried a database

**Symptom.** Requests got 200, and their work never ended. With 1 MB held by each, the isolate restarted at about the 128th.

**Cause.** The bound on requests at work began at three fifths of the process's memory, which is three times the heap. And only calls on objects and services were counted as owed.

**Fix.** Such a process is left to finish, and its successors have a larger heap, which that bound does protect. The node counts calls on KV, D1 and queues. [The design](../work-behind-answers.md#a-larger-heap-in-place-of-a-guess) has the options.

**Tests.** `a_crowd_whose_work_only_waits_is_kept_at_the_door`, which was an expected failure, and `a_crowd_whose_work_only_queries_a_database_is_kept_at_the_door`, which was not run without the fix.
