# A restart followed files that the cluster had gone on without

**Found by** a model tester of the operator's tools, on real processes. It was in no release.

**How it showed.** A cluster went on from an old copy while the log bucket to which its shards had moved was down. The bucket came back, and `status` failed as it should. After a restart, objects served an earlier state of that bucket, and lacked all that the copy had confirmed.

**Cause.** A survey has only each shard's latest trace, so only that file was marked as passed over. The next leader left it out, and followed the one before.

**Fix.** The leader surveys the bucket again after it has marked, until no trace is ahead of its map.

**Cost.** A survey for each such move, only in this case. `verify` names more files to delete.

**Test.** `a_restart_follows_none_of_the_files_that_were_found_too_late`.

**What this left.** If the bucket returned only while the cluster was stopped, nothing was marked, and the next leader followed the latest trace. [Descent](../descent.md) has since closed that. We built neither of these:

| Option | The catch |
| --- | --- |
| The leader saves that it has gone on without a bucket, before it assigns a shard | It is the right cure. The record must be cleared by whichever leader next reads the bucket, or a later copy is never followed. That needs a change of the state in format 4, and a run of the whole simulation |
| A leader that goes on without a bucket raises epochs by a large step | No trace is then ahead, so the sweep would delete the other line's writes without a word |
