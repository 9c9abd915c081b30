# A cluster that restarted on a copy a second old believed it

**Found by** a model tester of [the note on a node's disk](restart-on-an-old-copy.md), on real processes.

**How it showed.** A counter was confirmed ten times just after the bucket was copied. Every process was killed, and started with its disk on the copy, and the counter went on from before those writes.

**Cause.** The note had only anchors, which are up to 2 s old.

**Still open,** and it has no test yet. The cure is to note the node's [last saved slot](young-copy-trusted.md) too. A note can be old, and its slot trimmed since, so the slot may count only if a listing shows the log to end before it.
