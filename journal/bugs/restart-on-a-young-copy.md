# A cluster that restarted on a copy a second old believed it

**Found by** a model tester of [the note on a node's disk](restart-on-an-old-copy.md), on real processes.

**How it showed.** A counter was confirmed ten times just after the bucket was copied. Every process was killed, and started with its disk on the copy, and the counter went on from before those writes.

**Cause.** The note had only anchors, which are up to 2 s old.

**Fix.** It has the node's [last saved slot](young-copy-trusted.md) too. A note can be old, as after a loss of power, and its slot trimmed since. To refuse the bucket then would stop every restart, so the slot counts only if a listing shows the log to end before it.

**Cost.** A busy node overwrites a small file up to 50 times a second, off the path of writes and with no sync. If the store loses a dead node's last put, and that node restarts before its log is sealed, writes stall until `leasehold accept-copy`.

**Tests.** `a_note_tells_a_copy_that_lacks_its_slot_from_a_log_that_has_been_trimmed`, and the simulation's `a_cluster_that_restarts_on_a_copy_confirms_nothing_there_if_its_nodes_have_their_disks`.

**Still open.** The note lags by 20 ms, or by the time of a sync, and by 2 s after a loss of power. To close that, each write would wait for the node's disk. On Amazon's own addresses no slot is noted.
