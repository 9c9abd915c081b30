# A cluster that restarted on a copy a second old believed it

**Found by** a model tester of [the note on a node's disk](restart-on-an-old-copy.md), on real processes.

**How it showed.** A counter was confirmed ten times just after the bucket was copied. Every process was killed, and started with its disk on the copy, and the counter went on from before those writes.

**Cause.** The note had only anchors, which are up to 2 s old.

**Fix.** A node also notes its [last saved slot](young-copy-trusted.md) in the control bucket, until an anchor is later. A note can be old, and its slot trimmed since, so the slot counts only if a listing shows the log to end before it.
The objection is one from a note, so a cluster that has a leader goes on and seals that log, which ends the node's wait.

**Cost.** A busy node overwrites a small file up to 50 times a second and syncs it twice, off the path of writes. If the whole cluster stops and the store loses a node's last put, nothing tells that from a young copy, so the cluster starts only after `accept-copy`.

**Tests.** `a_cluster_that_restarts_on_a_young_copy_serves_only_once_that_is_accepted` and `a_note_tells_a_copy_that_lacks_its_slot_from_a_log_that_has_been_trimmed`. The simulation's disks keep no slot.

**What is left.** The note lags by 20 ms, and by 0.5 s after a loss of power. To close that, each write would wait for the node's disk. Coordinators have no disk, so a copy that lacks only a deploy is not noticed. On Amazon's own addresses nobody heeds an objection.

A slot in a log bucket is not noted. The leader doesn't watch that bucket before it seals the log, so the node's refusal would stop nobody. An intact control bucket knows the log's length to within 0.5 s.
`a_node_that_restarts_on_a_young_copy_of_its_log_bucket_refuses_it` is expected to fail.
