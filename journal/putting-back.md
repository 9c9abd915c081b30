# A backup is put back while what was lost is still barred

## The problem

A region that is lost with its store leaves shards of which nothing can be read. `revert` writes through an object's owner, and an owner had no way to take a write
for such a shard but to serve it. So [they served empty](bugs/accepted-loss-served-empty.md) until an operator had reverted each namespace of each tenant.

## Options

Only the last was built. The others were ruled out by reasoning, and nothing large was measured.

| Option | Why not |
| --- | --- |
| Keep a bar for each namespace, which its `revert` lifts | A new stored record, and a command for each of thousands of namespaces. KV is reverted key by key, through the very object that is barred |
| Copy the backup's packs in, and have heirs adopt its estate | The fewest requests. But it is all or nothing for a shard, so a lost last segment would cost a day of readable writes. And the command would write packs of mixed jurisdictions into some bucket |
| **Adopt what is left with its bar on, import the missing objects, and then lift the bar** | Chosen |

A manifest could already bar a whole shard or one object, and an import could already write a barred one. So there is no new stored format, and the bars outlive moves and failovers as other
losses do. The last step names the epochs that the first one saw, so it lifts no bar that a later failure has set. It costs an upload for each object.

## Which state wins

No step carries a time, and merges drop those in between, so at first a backup filled only objects of which nothing was left. A model tester then
[got states older than the backup](bugs/accepted-loss-older-than-backup.md) in two ways. Each turned out to have its own evidence of order:

| What is left | The backup wins if | Why that shows it |
| --- | --- | --- |
| The estate from which a dead owner had adopted the shard | It has the shard as of that owner's epoch or a later one | That estate ends where the epoch begins. A restored cluster counts epochs anew, so its original's backups show nothing |
| The start of an owner's log, as in [an older copy of its bucket](bugs/older-log-copy-thrown-away.md) | It has a later epoch, or a pack of that owner with a higher number than the last checkpoint there | Only a later checkpoint can name that pack, and no segment that is left points to one |
| The same, against a backup of 0.4.0 with no fold between them | Its tail has a state that no commit in the readable tail made | Both tails start at one checkpoint, so one is the start of the other |
| The start of the history of an object that is known to be hit | That start's checksum ends one of the backup's earlier steps | Merges only remove steps, so every step that is left from before a backup is a step in it |
| Any history in a shard that has lost a pack's index, with the node that knew it | The backup's history passes through both ends of its last step, in order, and goes on | The same. An object that has returned to an earlier state since the backup did so from a later one, which the step's start shows |

Otherwise the readable state stays: `revert --name` can still put the backup over it, and the reverse can't be done. What was ruled out:

| Option | Why not |
| --- | --- |
| The backup always wins | A lost last segment bars whole shards, and would cost a day of readable writes |
| Compare checksums in every barred shard | An object can return to an earlier state, byte for byte. One that lost nothing would be wound back. For one that is known to be hit, both candidates are out of date anyway |
| Compare the names of packs | A merge, or the copy to a new log bucket half a minute after adoption, changes them |
| Compare files' ages | A merge makes a new file of old state |
| Note where the lost pack lay among the others | The heir's merges move that place, and a bar for each object before it could be millions of records |

The mark of a lost index is a whole-shard loss with a fixed cause, so it too outlives moves and needs no new format.

There are two prices. In a shard with that mark, an object that has repeated a step of the backup's history byte for byte [can get the backup's state](bugs/intact-object-wound-back.md). An object whose deletion has left no trace comes back, in the shards that were hit.
A backup's shards are read whole before anything is let go for them.

A KV or R2 partition is put back whole, which `revert` avoids because a deletion of its bodies may be under way. Here its only owner is gone. The bodies that the cluster has deleted since are
copied first. Those written after the backup stay until their namespace is deleted.

## Who must say that there is no backup

At first `--yes` alone refused only shards that are lost whole, since `verify` lists other objects by name. But a node that outlives its store knows every object by name, and so
served a whole region as empty. Now any object with nothing left needs `--backup` or `--no-backup`. Only isolating finds those, so that refusal comes after it, with the bars in place.

Isolating covers just the shards that the survey showed. One that is hit in between has had neither the operator's word nor a look at the backups' epochs.

## A backup during the outage

A backup asks each log bucket once, as it first needs it, and waits 30 s for an answer. What lies in one that gives none counts as damaged, so the copy bars it, nothing is pruned, and
`accept-loss` goes on to an older backup for just those shards. Judging a bucket only after a read had failed was dropped: 128 reads of a dead bucket fill the queue, and those of
healthy ones time out behind them. So an outage that begins in mid-run still fails that run, and the next reuses what it had copied.

Such backups don't count towards `--keep`. Otherwise the first whole one after a long outage would delete every earlier copy of that region.
