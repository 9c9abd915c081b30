# An old control bucket erased the namespaces that were made since

**Found by** a model developer, who [read every deletion](../what-allows-a-deletion.md) for the record that allows it.

**How it showed.** After the manual's steps for an old copy of the control bucket, the objects and large values of newer classes, KV namespaces, R2 buckets, databases and queues left an intact log bucket.

**Cause.** An heir erased whatever the catalog lacked. The janitor of bodies also waited for the tenant to reach the revision that had made the namespace, but revisions are given out again.

**Fix.** The catalog lists the ids of deleted namespaces, and only those are erased. `verify` names the others, backups keep them, `export` finds one by its id, and `erase` records its deletion.

A second use of a revision was found by looking for them. The deletion of an R2 bucket first closes its partitions at the tenant's revision, and a writer reopens them by committing at that revision.
After going back the tenant had not reached it, so writes failed. The writer now commits until the tenant is past it.

| Option | Why not |
| --- | --- |
| Spare them only once a leader has seen that its state is old | If no shard has moved since the copy, nothing shows that |
| Put the term and version of its making in a namespace's id | The id is drawn before the commit, and existing ids have none |
| Go by absence until the cluster is in format 4 | A copy from before an upgrade is in format 3 |
| Keep the catalog in the log buckets too, and bring names and code back | It is a second control bucket. An export gets the data out |

**Cost.** 33 bytes of the state for each deletion, up to 20,000 for a tenant. 0.4.0 skips the field. What 0.4.0 deleted, and had not erased by the upgrade, stays until the operator erases it.
Until a cluster is in format 4, damage to data that belongs to no tenant is [only a doubt](backup-hides-damaged-stray.md), since what 0.4.0 has half erased looks the same.

**It caused two bugs,** which a model tester of the roll found.

- `erase` removed only bodies, until a shard next moved. Owners still looked for namespaces that had left the catalog, where a stray never was. They now follow the list too. `erase` refuses the ids under which schedules and the janitors' registers are stored.
- A tenant that was deleted during a roll kept its bodies, since a leader of 0.4.0 hands on no list, and `verify` named nothing. The janitor now also goes by the record of a deleted tenant, which 0.4.0 keeps. `verify` lists `bodies/` in each bucket.

That tester also read that `accept-loss` put back no stray, and that a backup hid damage to one and then pruned its last sound copy. Both now treat it as any other data.

**Tests.** `data::strays::*`, `a_tenant_that_is_gone_loses_its_bodies_but_one_that_is_unknown_keeps_them` and `only_a_deletion_is_a_record_of_one_and_a_tenant_pushes_out_only_its_own`.
