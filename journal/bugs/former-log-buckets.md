# A former log bucket could be neither removed nor missed

**Found by** model testers of the operator's tools, as three bugs and a lead.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An empty bucket that one node had tried was removed. No file was ever deleted again, a deleted tenant's included | The sweep listed every bucket that was ever used, and stopped at a failure | A listing only finds garbage, so that bucket is passed over with a warning |
| Nodes moved to a new log bucket. A minute later all 40 quiet objects still had their only copy in the old one, and nothing said so | Heirs adopt packs where they lie, and quiet packs are never merged | A node rewrites packs that lie in another log bucket. The old one can go once its `state/` is empty |
| With a log bucket down, `verify` and `export` never ended | Reads of a log wait out any outage, as a sealer must | The reader watches each bucket that it waits for, and fails with its name after 30 s |
| One damaged last segment on an idle node stopped every sweep | The sweep read that segment for its checkpoint, and the node never wrote another | It goes on to the segment before, which names the same checkpoint |

Another lead, that a settlement is not tried again if its bucket can't be opened, no longer holds: a log bucket is opened by its first request, which is repeated.

**Tests.** `retiring::*` and `a_damaged_last_segment_of_a_quiet_node_does_not_stop_the_sweep` in the storage tests.

**Cost.** Shards that move between log buckets are copied in the background, at 4 MiB a second for each node. A live node whose bucket is down still stops the sweep, since its
checkpoint may name anybody's packs.
