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

No step carries a time, and merges drop those in between, so a readable state and a backup's can't be ordered. A backup therefore fills only objects of which nothing is left. That destroys
nothing: `revert --name` can still put the backup over a readable state, and the reverse can't be done. The price is that an object whose deletion has left no trace comes back, in the shards that were hit.

A KV or R2 partition is put back whole, which `revert` avoids because a deletion of its bodies may be under way. Here its only owner is gone. The bodies that the cluster has deleted since are
copied first. Those written after the backup stay until their namespace is deleted.

## Who must say that there is no backup

`--yes` alone still accepts the loss of objects that are known by name, since `verify` lists them and they can be reverted while they are barred. It refuses shards that are lost whole.

## A backup during the outage

A backup asks each log bucket once, as it first needs it, and waits 30 s for an answer. What lies in one that gives none counts as damaged, so the copy bars it, nothing is pruned, and
`accept-loss` goes on to an older backup for just those shards. Judging a bucket only after a read had failed was dropped: 128 reads of a dead bucket fill the queue, and those of
healthy ones time out behind them. So an outage that begins in mid-run still fails that run, and the next reuses what it had copied.
