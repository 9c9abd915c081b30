# A spare node that had run on a copy stopped the real cluster

**Found by** a model tester of [the note on a node's disk](restart-on-an-old-copy.md), on real processes. It was in no release.

**How it showed.** A snapshot was tried at another address with a spare node, which was later started on the real bucket. From then on every process that restarted refused that bucket, until nothing served.

**Cause.** A note was named for the cluster, which a copy shares. The spare missed the copy's anchors and objected for ever, and each new process heeded that before it could find its leader.

**Fix.** The note's name includes the bucket's address. And an objection says whether it is from a note. Only a command heeds one of those, or a process that has found no leader and is watching.

**Cost.** An old copy at a new address is not noticed.

**Tests.** `a_copy_at_another_address_has_a_note_of_its_own` and `a_note_from_a_fork_stops_no_process_that_has_a_leader`.

**What is left.** A node that ran on a copy at the same address still keeps a cluster with no leader from getting one, until it is stopped or `accept-copy` is run. Nothing shows which of the two is the original: `a_note_from_a_fork_stops_no_cluster_that_has_no_leader` is expected to fail.

**What failed.** We had a waiting node stop objecting once it had seen the anchors rise. A model tester put back one old copy and then a later one, which looked the same, and that was served old. A stall is the lesser harm, so we took it back.
