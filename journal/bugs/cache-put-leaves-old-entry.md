# A cache `put` returned, and the old entry was served after it

**Found by** a model tester of [an earlier fix](cache-serves-private-responses.md).

**How it showed.** Two nodes could not reach each other for some seconds. A `put` through one returned, and after the cut `match` gave what it was to replace.

**Cause.** A failed put was followed by one delete, whose failure was ignored. A node that no longer owned the entry answered as if it had kept it.

**Fix.** The deletes go on, also by way of a third node, until an owner answers or the shard has none. The `put` waits up to 5 s for that. A former owner marks its answer with a header, which older nodes ignore.

| Option | Why not |
| --- | --- |
| Throw | By its source, workerd takes an error's status and a broken connection for success. A throw would also fail stateless requests whenever a node dies |
| Wait with no limit | Built first. A model tester showed stateless requests hanging for the whole of a cut, and for as long as a dead node had no coordinator to replace it |
| The owner serves no hit unless it has heard from every node within 5 s | Only weighed. Every pair of nodes would need heartbeats, and one dead node would empty the whole cache until it was expired |
| Leave the delete in the bucket, for owners to poll | Only weighed. Every owner would poll for ever, and a node that has lost the store too would leave the same gap |

**Cost.** An awaited `put` for a dead node's entry waits up to 5 s.

**Left.** While no node can carry the delete, the owner's side serves the old entry. Nothing can reach it, so only a `put` that never returned could prevent that. A node keeps 4,096 such deletes for when the cut ends.

**Tests.** `a_put_that_cannot_reach_its_node_does_not_leave_the_old_entry_to_be_served`. `a_put_with_no_way_at_all_to_its_node_returns_and_leaves_no_old_entry` is an expected failure.
