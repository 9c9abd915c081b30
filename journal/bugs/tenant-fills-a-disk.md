# One tenant could fill a node's disk (fixed in part)

**Found by** reading, with [the other shared limits](tenant-takes-all-connections.md).

**How it showed.** One object that kept growing took all of a 200 MB disk. A full disk fails every tenant's writes, and its node then hands the object to the next node.

**Cause.** workerd writes objects' files itself, and nothing counted them by tenant.

**Fix.** The node adds up each tenant's open objects, and tells each process through its ring how much its commits may still add (`objects/src/disk_shares.rs`). The capture library refuses a commit past that
where it would meet a full disk, before anything is overwritten. The rule is that of the other limits: three times what is free. A cluster with one tenant has no limit, and nor has an object of up to 64 KiB.

An allowance was chosen over a flag, which a fast writer would overshoot between two looks. Restores are not refused: a tenant at its share could then not even delete.

**Tests.** In `faults::local`: `a_tenant_leaves_a_share_of_a_local_disk_for_another`, which now has a second tenant, and `a_lone_tenant_may_take_more_than_a_share_of_a_local_disk`.

**Cost.** Beside any other tenant, one can use three quarters of what the disk has for it. It is then refused on that node, where a full disk would have moved it to another.

## Temporary files

A sort's files and a large transaction's have no name, so the node did not count them. One query could fill the disk.

The capture library now takes them from the same allowance (`preload/temporary.rs`), and tells the node their length. The first 16 MiB of a process are never refused, so that a tenant at its share can still sort, overwrite and delete.
While the disk was over half free there was no allowance at all, and a fast sort could fill a small one between two looks. Each tenant is now taken to hold all that is used, until a count says otherwise.

Our first form gave small files' room back only at the node's next count. Six inserts of 10 MB then used up a share of 79 MB, and an older test caught it.

A model tester of the fix then showed that a D1 read or delete of over 16 MiB, at the share, was told that it had exceeded a limit on time or memory, and got its process killed. Only commits' refusals were counted.
Now these are too. And 16 MiB was a needless bound on a disk with gigabytes free, so a tenant's temporary files may always take a third of what is free without them.

**Cost.** Beside other tenants, a transaction needs room for its pages twice, as it always did on the disk. At its share, a tenant must delete in transactions that fit in that third.

**Tests.** `a_tenants_sort_leaves_a_share_of_a_local_disk` and `a_tenants_open_transaction_leaves_a_share_of_a_local_disk`.

## A count that overlaps a sort's end

The test of sorts failed once in CI, and then in 1 run of 60: a sort of 100 MB was refused just after another had ended. The node measures the disk, and then stores the process's room. The library gives a file's room back before it closes it,
and closing 100 MB takes a while. A count in that time saw a disk that was still full, and overwrote what had been given back. A count during a sort erred the other way.

Closing first would only turn the first error into the second. So the library counts the bytes of each resize as it begins, and again when the disk shows it. The node keeps the library's figure as far as the resizes during its count explain the difference.
`a_sort_that_ends_while_the_disk_is_counted_gives_its_room_back` orders the race with pause points, and fails without the fix.

## What is left

Restores, facets' clones, and the databases of KV, R2 and queues are not refused. Each of a tenant's processes gets the whole allowance, so several can overshoot it between two looks.
A model tester filled a disk of 200 MB that way, with eight D1 databases that sorted at once.
