# With scribes, putting back a dead node's last segment mended nothing

**Found by** a model tester of the storage core, on twelve nodes.

**How it showed.** All nodes were killed under load, and one's last segment was damaged. Its objects were barred, as they should be. With the exact file put back they
stayed barred, and `accept-loss` then gave up 410 confirmed writes.

**Cause.** Scribes drop a settled owner's batches, so a settler that finds a loss saves a copy of them. The last segment is what names those scribes. Without it the settler saved nothing.

**The fix.** It then seals every shared log that the bucket lists, and saves what each holds of the owner, log by log. Once the segment is back, an heir takes the logs that it names.
A log that the listing missed, or that is shorter than the segment says, leaves the shards barred.

**Rejected.** The segment before the last names scribes too, but the last may have changed them.

**Test.** `a_last_segment_that_is_put_back_brings_the_writes_that_only_scribes_had`.

**Cost.** In that rare case every scribe of the bucket starts a new log, and its owners use their own logs for a moment. The copy is a new file beside the estate, which earlier builds ignore.
