# A jurisdiction with no node keeps deleted tenants' data

**Found by** a model tester of the operator's tools, on 2a23c7f. It is open.

**How it showed.** The only `eu` node was drained, and a tenant that never used `eu` was deleted. Its data was still in a pack after 180 s, where 52 s is usual.

**Cause.** A node's packs mix its ordinary shards with its jurisdiction's. The vacant shards need the whole file, and only a node of that jurisdiction may read their part to rewrite it.

We weighed these, and built none:

| Option | Why not |
| --- | --- |
| The leader or another node rewrites the estate | It would read the jurisdiction's data from outside |
| The last node rewrites its packs as it drains | A drain would take as long as a copy of all its data, and a killed node does none |
| Folds and merges write one pack for each jurisdiction | This is the cure. It changes every fold, merge and settlement, which each take one pack for granted |

A deleted tenant's objects in the jurisdiction itself must wait for a node there under any design, unless each tenant has packs of its own.

**Test.** `a_deleted_namespace_leaves_a_pack_that_a_vacant_jurisdiction_shares` is expected to fail.
