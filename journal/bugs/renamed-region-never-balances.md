# A cluster whose region was renamed never balanced again

**Found by** a model tester of the operator's tools (`renamed-region-never-balances`).

**How it showed.** Nodes were restarted one by one with a `region`, and two were added. The new ones never got a shard.

**Cause.** A group's home never changes, and every move for balance needs a taker in that home. Failovers and drains had a fallback for a home with no node, and balancing had none.

**The fix.** One predicate says where a group belongs. While its home has no node in the map, that is anywhere. We did not rewrite the home: a region that is only down must get its groups back.

**Test.** `groups_whose_home_region_has_no_node_any_more_are_still_balanced`. The case asks five nodes to share three tenants evenly, which 0.3.0's whole groups can't do. With a group width of 256 it passes.

**Cost.** While a region is lost, its groups may be moved for balance, to any other region.
