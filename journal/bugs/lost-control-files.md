# Lost control files led to an older or empty cluster

**Found by** model testers of the operator's tools and of the storage core, in 0.2.1, in three ways: the newest claim was deleted, two listings
came back blank at a takeover, or the control log lost its last seconds. A fourth was only suspected: one missing slot just before the leader dies.

**How it showed.** The next leader had an older state or none. It served moved objects as empty, and its sweep deleted the files of nodes that it didn't know.

| Trigger | Before this change | Cause |
| --- | --- | --- |
| The claim is missing | The data survived, but a coordinator won the same term again, and `verify` failed | A term was known only by its claim. The second winner stopped only because it happened to meet a trimmed slot |
| Blank listings | Held, by [signposts](../absence.md). With the log lost too, the cluster was founded again | Only listings showed that a bucket had been used |
| The tail is lost | 20 of 40 objects were older than confirmed | A log without its tail looks like a shorter one |
| One slot is missing | A confirmed change was undone | A batch and its echo are sent together, so the echo doesn't say that the batch's slot was saved. The seal fell into that slot |

The tester's script for the tail had stopped firing, since a tenant's objects now stay on one node. With `--group-width 256` it failed again.

**The fix.**

- The leader writes each saved version to `control/reached`, at most four times a second. No coordinator leads, and no reader accepts, an older state.
  That also founds a cluster only once.
- A leader that hears from a node with a later version than its own stops, and records that version.
- A term whose log has a first slot is never claimed, whether or not its claim is there.
- Entries that follow the first free slot count. Nobody can tell whether that slot was lost or never landed, and either way it is safe: it is as if the
  leader had died a moment later.

**Tests.** `lost_files::*` in `crates/coordinator/tests/cluster/`.

**Cost.** One more round trip in a takeover, and a small put after each burst of changes. Release 0.2.1 ignores the new file.

**Rejected.** Having the sweep spare nodes that it doesn't know would have saved their files, but the objects would still have been served empty. Putting the claim's id in
slot 0 stops a second winner, but only after its claim has sent new nodes to the wrong address.

**What is left.** If the whole control bucket goes back in time, this record with it, while every node is down, only [the nodes' disks](restart-on-an-old-copy.md) show it. That takes a store that
loses what it acknowledged. If nodes are up, they stop the leader, but its term has counted by then, so putting the files back is not enough.
