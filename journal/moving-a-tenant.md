# Moving a tenant to another region

## The problem

A tenant's home was chosen once. A model tester who ran the cluster as a platform team would rated that a high gap, and sketched the fix: change the group's home, and let
placement bring its shards there, as it does after a region's outage.

The sketch is unsafe. We found that by reading, and the simulation confirms it: with the wait below taken out, `a_tenant_leaves_a_region_that_is_cut_off…` fails. The home is more than a wish about placement. A node that is cut off with its log bucket goes on running its region's tenants,
because their deploys wait for it ([vouchers](vouchers.md)). If the home changed while that node was cut off, deploys would stop waiting, and it would serve old code after one had returned.

## Options

We ran only the first and the last.

| Option | Why it lost |
| --- | --- |
| Change the home at once | The wrong answer above |
| Refuse unless every node is up to date | A node can be cut off between the check and the change |
| Change it at once, and let deploys also wait for nodes that haven't applied that change | The leader forgets what an expired node had applied. So the loss of the old region would block the tenant's deploys even years later, unless a second step cleared the record |
| Give the tenant another group | The group is part of each object's shard, so all its stored state would have to be rewritten |
| **Mark the group as leaving, and change the home once the old region knows** | Chosen |

Between the steps the leader still waits for the old region, and nodes there no longer count on it. Each side errs towards waiting. The mark is in the leader's log, so a successor finishes the move, and the command only watches.

Nothing else was needed. Packs and large bodies already follow their shards between buckets, and history and logs are already read from every bucket.

## What it costs

- A move waits for as long as a node of the old region is cut off and can't be sealed.
- A group moves whole. Tenants share one only in a very full region, or if 0.3.0 put them together, and the command then names them and asks for `--together`.
  A tenant that is created into the group at that very moment moves too.
- A late copy of the request could undo a later move. That costs a move, and no wrong answer.
