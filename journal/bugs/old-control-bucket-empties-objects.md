# An old control bucket emptied the objects that had moved

**Found by** a model tester of the operator's tools, who followed the manual's steps for an old copy of the control bucket, and for a lost tail of the leader's log.

**How it showed.** Every object that had moved since the copy served empty. `verify` said "Sound", and the next sweep deleted the data from an intact log bucket.

**Cause.** By the old map the shard was with its former owner. That owner's log had discarded it, which looks like never having adopted it, so it fell back to its first source, which was none.
The sweep took any incarnation that the map lacked for a settled one.

**Fix.** An assignment is saved before a node hears of it, so a file that shows a later epoch than the map proves that the map is old. It also says where the shard went.

- A new leader assigns, settles and sweeps nothing until an inherited owner renews, or it has read every bucket's checkpoints and estates. If they are ahead, it records the missed owners and estates with ordinary changes, and settles those owners. No write is lost.
- A node puts a small note before each adoption, since otherwise only its log would show it for the first seconds.
- The sweep deletes a past incarnation's files only if the map has passed every epoch in them.
- `verify` reports such files, and `backup` and `export` refuse. `status` fails while the leader waits for a log bucket, or has passed files over.

**Tests.** `data::copies::*`, `wound_back::*` in `crates/storage`, and `testing/sim/tests/wound_back.rs`, which puts back a copy from a random moment of a run with faults.

**Cost.** One put for each adoption, beside the read of its estate. After a restart of the whole cluster, a listing of each bucket and a read of each unswept checkpoint, while the old leases run out. A log bucket that is down then holds other buckets' shards for 3 s, or until it is back if the map is known to be old. No format changes: 0.4.0 sweeps a note like any other file. The time for a large fleet was not measured.

**Options that were dropped.**

| Option | Why |
| --- | --- |
| Stamp checkpoints with the state's version | It needs a new format, and only notices. Epochs are in every release's files, and say where to go |
| Keep settled incarnations in the state | The set grows for ever, or else a paused node's late pack looks like a stranger's |
| Read the logs in place of notes | A leader may not read a jurisdiction's log, and doesn't know a missed node's jurisdictions |
| Follow a later file whenever it turns up | If the shard has been given out again, both histories have confirmed writes. Such a file is marked `passed-over`, and the sweep stops until the operator deletes it |

**Wrong guesses.** A restored cluster's estates have the original's epochs, and would have looked ahead. They are known by their number, which nodes no longer use.
A copy from the middle of a drain looks like an ordinary crash, though the log has been erased since. The simulation barred every shard there, on 1 seed of 200, until settlers learned to prefer the estate.

**Two regressions,** found by a model tester of this change. MinIO answers 503 for a file with a flipped bit, so one rotten copy of an unneeded checkpoint kept a restarted cluster down. The other copy is now read, and a file
that fails 20 times while the store answers counts as damaged. And a new leader that was cut from a log bucket never had that bucket's dead node settled. It now does so unsurveyed, once a node there shows that the bucket is up.
Their tests are `surveys::*` in `crates/coordinator/tests/cluster/`.

The same tester still emptied objects, with the heir's bucket 12 s late and the hand-over's estate swept: no file in reach was ahead, so the leader went on. It now also waits for every bucket if an owner has files,
and none shows one of its shards. A whole cluster that dies just as a shard is assigned looks the same, and so waits for a bucket that is down.

**What this left** is in [old-control-bucket-misses-log-buckets.md](old-control-bucket-misses-log-buckets.md) and [old-control-bucket-erases-namespaces.md](old-control-bucket-erases-namespaces.md).
