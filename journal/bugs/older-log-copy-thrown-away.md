# An older copy of a log bucket was ignored, and then swept

**Found by** a model tester of the operator's tools, who followed the manual's steps for a lost log bucket with a copy that was ten seconds old.

**How it showed.** `accept-loss` served an older backup, or nothing, though the copy had every object. The sweep then deleted the copy's files.

**Cause.** A log is taken to reach as far as its node reported. The settler looked for a checkpoint only in the last 8 slots before that, all of which the copy lacked.
Reading showed a second way: if the shard had changed hands since the copy, its source was missing too, and nothing led to its earlier owner's files.

**Fix.**

- A settler that finds no pointer takes the last checkpoint that is listed, and replays the log for as long as it can be read. The shards stay barred.
- When a loss is accepted and the shard's source is gone, its heir takes the latest state that any earlier owner has left in that bucket.
- That state may be older than a backup, which must then win. The settler and the backup each note how far they read the log. A backup is later if it has a later epoch, more slots, or a pack of the same owner with a higher number.
- `accept-loss` reads a backup's shards before it gives anything up for them. Before, it read only their estate, so a damaged backup displaced sound state and left an older backup's.

**Tests.** `older_copy::*` in `crates/storage`, and `data::older_logs::*`.

**Cost.** `accept-loss --backup` reads the lost shards of a backup twice. Nodes of 0.4.0 can't read its request, so it needs every node upgraded.

**Wrong guess.** Comparing the backup's packs with those in the estate needs no new file. But a merge can end with nothing, and the estate of a node that had lost only its last segment would then have looked older than the backup.

At first each of the settler's 60 readings looked for what was left. On a starved machine that settling took over 90 s, so only a last reading does.

Packs' numbers alone were the first order. A quiet node doesn't fold, and a model tester showed a copy winning over a backup from 16 s later.

**What it left.** A backup of 0.4.0 notes no slot, and [needed other evidence](older-log-copy-beats-backup.md). Shards that had moved to another bucket [needed a fix of their own](former-log-copy-unused.md).
