# A node that gets no large answer from the store keeps its shards (open)

**Found by** a model tester of faults, who dropped packets of over 1,400 bytes from the store to one node.

**How it shows.** That node stays `serving` and ready, and its objects that need a restore stall for the whole fault: 36 to 50 s in four runs. `status` does fail, and names the node.

**Cause.** The leader judges a node's path to the store by its log. Puts get through, and their answers fit one packet.

**Fix.** None has been tried. Failed restores alone must not count against a node: when a former owner's bucket is down they fail on every heir, and each would be emptied in turn.
While a restore is slow, the node should read a few kilobytes from its own bucket, and report that read as it does a stalled put.

**Test.** `an_heir_that_gets_no_large_answer_from_the_store_loses_its_shards` is expected to fail.
