# The backup of an old copy pruned the good backups

**Found by** a model tester of the record of clients' requests.

**How it showed.** The control bucket's address came to lead to an old copy, which the cluster refused. `backup --keep` copied it, called that sound, and deleted the backups that had the later writes.

**Cause.** A backup counted as the newest by its number alone. A command that has just started knows no anchor, and a copy of a cluster's only bucket is consistent in itself.

**Fix.** Before it writes its record, a run compares itself with the earlier backups, back to a sound one. It fails if it has an earlier revision of any tenant, or an earlier epoch or fewer slots of any shard.
A backup notes that it has all of a vacant shard's epoch. The command also heeds the [objections](first-to-meet-a-copy.md) of running processes.

| Option | Why not |
| --- | --- |
| Objections alone | Nobody objects once the cluster has stopped, which is when the backups matter |
| Take the backup, but prune nothing | `restore` and `accept-loss` would take it for the newest |

**Cost.** Two more reads of each estate, in the backups' place. A cluster that goes on with an old copy needs a new place.
Backups of 0.4.0 note no slots, so against one of those only epochs and revisions count. A copy that is later than every backup is still taken, but it has all that they have.

A cluster that was [started on the copy first](started-copy-prunes-backups.md) got past this.

**Tests.** `an_old_copy_of_a_bucket_displaces_no_backup_that_has_more` and `an_old_copy_of_a_bucket_displaces_no_backup_of_a_stopped_cluster`.
