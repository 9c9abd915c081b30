# What allows each deletion, and each empty object

Three of the manual's own procedures destroyed data that was still there. So a model read every call that deletes from a bucket, and every place that takes an object for empty, and asked which saved record allows it.
This is that reading. Only the rows that link to a bug were shown by a test.

## Deletions

| What | Where | The saved record |
| --- | --- | --- |
| A live node's packs, checkpoints and notes | `storage/recovery/sweep.rs` | Its checkpoint, which neither names nor pins the file and has a higher next number |
| A past node's files and segments | The same | The map's epochs have passed all that its files show. [It had none](bugs/old-control-bucket-empties-objects.md) |
| Folded slots | `log/writer.rs` | Two segments that point to the checkpoint |
| A drained node's log | `storage/recovery/settle.rs` | A map that shows it gone, after one that showed it with no shard |
| Shared slots | `storage/node/scribes` | Each owner's word that its own log has them, or its settlement |
| A past scribe's logs | `coordinator/duties/scribes.rs` | Every unsettled node's word, after a sweep that found nothing amiss. A missed owner is among those nodes until it is settled |
| The leader's slots and snapshots | `coordinator/snapshots.rs` | Two entries that name a later base |
| What is left of a lost shard | `storage/recovery/fall_back.rs` | A backup that is later and has been read whole. [It had none](bugs/older-log-copy-thrown-away.md) |
| A retired log bucket | The operator | `verify` finds no record that leads there. [It had none](bugs/restored-log-bucket-looks-empty.md) |
| A body | `services/table/ledger.rs` | Its partition's row, made unclaimable first |
| A namespace's bodies | `services/table/janitor.rs` | The catalog's list of deleted namespaces. [It had none](bugs/old-control-bucket-erases-namespaces.md) |
| A namespace's objects | `objects/follow.rs` | The same |
| Histories, code and assets | `api/sweep.rs` | The tenant's revision is past the history's, and its fence past the upload's start |
| Old backups | `backup/repository.rs` | Enough later records that list no problem and [have no less](bugs/old-copy-prunes-backups.md), of which one [descends from it](bugs/started-copy-prunes-backups.md) |
| Marks, vouchers, notices, probes, objections, the roster | Several | They hold no data |

A tenant's revisions are given out again after the control bucket has gone back. Code that was uploaded since is then swept, if it is still there, like the deploy that was undone.

## Empty objects

| When | The saved record |
| --- | --- |
| A shard has no source | The map, once the leader has shown that it is not behind the nodes' files |
| A dead owner's log doesn't name the shard, so its source counts | The sealed log, which must reach as far as was reported; and the same |
| No pack has the object | The indexes or sheets of every layer that its manifest names. One that can't be read bars it |
| Nothing is left after a loss | The operator's `--backup` or `--no-backup`, logged as an acceptance |
| A cluster starts with no state | No term counts, `control/reached` is absent, and no snapshot, log or pack is listed. That is absence three times over, and a new bucket has nothing else to show |
