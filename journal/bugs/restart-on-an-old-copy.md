# A cluster that restarted on an old copy believed it

**Found by** a model, in [work on lost control files](lost-control-files.md). A model tester's record of clients' requests then showed it on real processes.

**How it showed.** Every process was killed, and started again on a copy that was 9 s old. Objects answered from before confirmed writes, and took new ones, which vanished when the original came back.

**Cause.** Only running processes remembered anchors. We had ruled out a note on disk because disks are not trusted. But anchors are never deleted, so a note that can only refuse a bucket needs no trust.

On Amazon's own addresses no anchor followed the first, so even running processes missed a bucket that was wound back in place. A model found that by reading.

**Fix.** A node writes its anchors to its data folder, and its next process waits, and objects, until the control bucket has them. The objection stops coordinators and nodes with empty disks. The leader puts anchors on Amazon too.

To go back on purpose takes `leasehold accept-copy`. It adds a random line to a file in the copy, and a node that finds a line which its note lacks drops the note. A flag on the node was not chosen: it would be left on, and would not reach a machine that returns next week.

**Cost.** A small synced file every 2 s on each node, a get and its look at each start, and one more step in going back to a copy. On Amazon, a put and two gets every 2 s in each bucket.

**Tests.** `a_bucket_that_goes_back_in_time_while_every_process_is_down_is_noticed`, `on_amazon_a_bucket_that_is_wound_back_is_an_outage`, `data::swaps::a_cluster_that_restarts_on_an_old_copy_serves_only_once_that_is_accepted`,
and the simulation's `a_cluster_that_restarts_on_a_copy_confirms_nothing_there_if_its_nodes_have_their_disks`, which catches the variant `no-note`.

**What is left.** [No design can notice](../swapped-stores.md#what-no-design-can-notice) the copy while no node that has its disk is running. A model tester then found [two](restart-on-a-young-copy.md) [gaps](accept-copy-voids-later-notes.md) in the note.
