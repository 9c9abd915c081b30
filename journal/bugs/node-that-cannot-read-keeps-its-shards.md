# A node that gets no large answer from the store kept its shards

**Found by** a model tester of faults, who dropped packets of over 1,400 bytes from the store to one node.

**How it shows.** That node stays `serving` and ready, and its objects that need a restore stall for the whole fault: 36 to 50 s in four runs. `status` does fail, and names the node.

**Cause.** The leader judges a node's path to the store by its log. Puts get through, and their answers fit one packet.

**Fix.** Failed restores alone must not count against a node: when a former owner's bucket is down they fail on every heir, and each would be emptied in turn.
So a slow read prompts a trial in the node's own bucket, and the node reports a [defect](../judging-by-work.md) if small reads keep overtaking large ones.

**Test.** `an_heir_that_gets_no_large_answer_from_the_store_loses_its_shards`.
