# Two live nodes with one name were taken for a restart

**Found by** two model testers, of faults and of the operator's tools (`nodes-share-default-name`, `same-name-mixes-status`).

**How it showed.** Nodes on one machine all take its name by default. When four of eight were late, all four were expired with none of the patience that a slow fleet gets.
`status` showed one node's figures for all of them.

**Cause.** The name is the only thing that outlives an incarnation, so the leader took a responsive namesake as proof of a restart. Hold-offs, the roll call and the console's figures
are also filed by name. Nothing made names unique.

**The fix.** At the moment of joining, a twin can't be told from a restart on a new port. So the node is admitted, and if both are still heard 1.2 s later, the leader records it again as
`NAME@ADDRESS`. That is an ordinary `Join`, which 0.2.1 reads. We rejected a refusal, which would stop clusters that run nameless today, and a longer default name, which would
rename everyone's nodes and not help with a copied `--name`.

**Tests.** `leader::tests::names`.

**The cases.** `same-name-mixes-status` passes. `nodes-share-default-name` still fails as written, and so does its control, with a name for each node. It pauses for 5 s and expects 0.2.1's wait of 7 s,
but 0.3.0 waits 5 s for nodes that fall silent together. With a pause of 4 s, the unfixed build expired four of four and the fixed one none.

**Listed twice.** A model tester of this fix saw a renamed node also listed as `Not joined`, once no node had the plain name: the roster knows it by that name. It is now matched by either.
The test is `a_node_that_was_renamed_for_a_namesake_is_listed_once`.

**What is left.** The roster is still filed by the configured name, so a dead twin is not listed as dead, and of coordinators with one name only the last is listed. A renamed node that
comes back on another port is not held off.
