# Nodes that were cut off together ran old code

**Found by** the model that made [the first fix](old-code-on-cut-off-node.md), which left it as an expected failure.

**How it showed.** Two nodes of one region were cut off from the store, the coordinator and the third node. A deploy succeeded, and they answered with the old code until the cut healed.
A node alone in its region did the same, and so did any node while a listing took over 0.5 s.

**Cause.** A node with no lease that could not list `changes/` assumed that the store was down for everyone. It took silence for evidence.

## Both promises can't be kept

To those nodes, the cut is exactly an outage of the store and the coordinators. To the leader it is exactly their death. So either they stop in such an outage, or
no change is confirmed while any node is dead. The second would fail every deploy after a crash until an operator gave the node up. They stop.

## The fix

What remained was to stop in as few outages as possible. A request on a node with no lease runs once one of three witnesses has answered a question that was asked after
the request arrived (`member/src/missed.rs`). None depends on a clock.

| Witness | Why it is sound | Keeps |
| --- | --- | --- |
| The listing | A change leaves its file before it is confirmed | Serving with every coordinator dead |
| The leader | It saved a slot, or every standby says that it has seen no later term | Serving with the store down |
| The node's own log | Changes to its region's tenants, and to those whose shards it owns, wait until it is sealed | A region that is cut off with its bucket |

Wrong turns on paper:

- Trusting any leader that answers, as before. A region is cut off with its coordinator, which can't learn that it has been deposed.
- Trusting a majority of the nodes. The other side needs only one node to confirm a change, and in the test the two that are cut off are the majority.
- Having every change wait for every unsealed node. That keeps all functions serving in a cut-off region, but a lost region would fail all tenants' deploys until its bucket was back.

One that landed: a leader resigned when it heard under half of the nodes, and we counted on that to silence it. A model tester of the fix showed that a blip of 3 s in an outage of the store then stopped every function until the store
was back, since no successor could be elected. A leader whose log stands still now keeps its term.

## Tests

`faults::stale::nodes_that_are_cut_off_together_run_no_old_code`, and `testing/sim/tests/stale.rs`. `it_serves_until_it_has_missed_a_change_and_then_ends_its_sockets` no longer retries
its request, since a slow listing is now waited for. `it_serves_no_cache_entry_that_was_deleted_elsewhere` relied on this bug to run a function on a node with no store. It now takes only
the node's log away, and asserts the same.

## Cost

- Functions get 503 while the store and the coordinators are both down, or the store and a standby that was alive 10 s earlier. A leader that restarts in an outage of the store has no successor, so that counts too.
- In an outage of the store each request waits up to 0.1 s and a round trip to the coordinators.
- A region that has lost the control bucket and the leader serves only its own tenants. Their changes are saved but not confirmed while a node of that region with its own log bucket is behind and unsealed.
- Three new control messages. A leader of 0.2.1 can't read the question, and is then trusted as before.

## What it left

[A successor that the leader didn't know](unknown-successor.md) could still confirm changes, and [a jurisdiction's dead only node](dead-only-node-holds-up-changes.md) held them up.
