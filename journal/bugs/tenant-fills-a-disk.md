# One tenant could fill a node's disk (fixed in part)

**Found by** reading, with [the other shared limits](tenant-takes-all-connections.md).

**How it showed.** One object that kept growing took all of a 200 MB disk. A full disk fails every tenant's writes, and its node then hands the object to the next node.

**Cause.** workerd writes objects' files itself, and nothing counted them by tenant.

**Fix.** The node adds up each tenant's open objects, and tells each process through its ring how much its commits may still add (`objects/src/disk_shares.rs`). The capture library refuses a commit past that
where it would meet a full disk, before anything is overwritten. The rule is that of the other limits: three times what is free. A cluster with one tenant has no limit, and nor has an object of up to 64 KiB.

An allowance was chosen over a flag, which a fast writer would overshoot between two looks. Restores are not refused: a tenant at its share could then not even delete.

**Tests.** In `faults::local`: `a_tenant_leaves_a_share_of_a_local_disk_for_another`, which now has a second tenant, and `a_lone_tenant_may_take_more_than_a_share_of_a_local_disk`.

**Cost.** Beside any other tenant, one can use three quarters of what the disk has for it. It is then refused on that node, where a full disk would have moved it to another.

**What is left.** Restores, facets' clones, the databases of KV, R2 and queues, and temporary files are not refused. `a_tenants_sort_leaves_a_share_of_a_local_disk` is expected to fail.
