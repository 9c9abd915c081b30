# A jurisdiction's dead only node held up its region's changes

**Found by** a model tester of [the fix for nodes that are cut off together](cut-off-together.md), which caused it.

**How it showed.** A jurisdiction's only node had a log bucket of its own, and died. Every change to its region's tenants took effect, but ended in "the change is saved, but…" until such a node was back.

**Cause.** Such a node serves its region's tenants while its log is unsealed, so their changes wait for the seal. To seal a log is to read it, which only a node of its jurisdictions may do.

**The fix.** If the seal takes over 0.6 s, the leader puts an empty `changes/expired-<incarnation>` in that bucket, and then waits no more on the region's account. A node with a jurisdiction makes that file with some content, and reads that it is not yet empty before it takes its log
for a witness. The file is deleted after the seal, so the node looks first and writes second.

**Rejected.** We had planned to excuse a node that had applied a map in which it was the only one. The leader forgets what an expired node applied, and it would not have covered two such nodes that die together.

**Tests.** `a_change_does_not_wait_for_a_jurisdictions_only_node_that_has_a_log_bucket`, and `a_jurisdictions_only_node_that_is_cut_off_with_its_log_bucket_refuses_once_changes_pass_it_by`.

**Cost.** One more read for each look by such a node. A tenant with a Durable Object class still waits, in any region: the node may be alive and running that class's old code for its jurisdiction.
