# One unanswered delete stalled a healthy node's objects

**Found by** a model tester of the storage core, on real processes.

**How it showed.** A gateway lost the answer to one delete. A drain of that node then stalled its objects for 30 s. Under heavy writes they stalled for 20 s with no drain.

**Cause.** The loop that folds the log also trimmed it, and waited for the delete. A release waits for the next fold, and so do writers once the tail is long.

**Fix.** Trims have a task of their own, as they do for scribes and for the leader. Each fold tells it how far it may go. To hedge the delete would not help on a store whose deletes are all slow. In one run of the tester's script the drain's stall fell to 0.4 s.

**Cost.** While a delete is late, the log's folded slots stay in the bucket.

Folds now come a moment sooner. A test of alarms counted the packs with sheets in its set-up, which depends on where a fold divides its commits. It now checks the two packs before those, and the merged one after.

**Test.** `a_release_does_not_wait_for_a_delete`.
