# A deleted tenant's cache entries stayed on the disk

**Found by.** A model tester of release 0.2.1, of tenants' isolation.

**How it showed.** A large entry was in a node's folder two minutes after `tenant delete`, and after it had expired.

**Cause.** Only a lack of room removed entries.

**Fix.** Every 10 s a node erases entries that have expired, or whose tenant the catalog records as deleted.

**Test.** `ingress::bodies::a_deleted_tenants_cache_leaves_the_disk`.

**Cost.** One pass over the entries every 10 s, under their lock. It was not measured.
