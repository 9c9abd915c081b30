# A cache `put` through a deposed node left the old entry for good

**Found by** a model tester of clients' records. 0.4.0 has it too.

**How it showed.** A node was cut off, and its heir was given an entry. A `put` through the first node returned at once, and long after the cut every node served the heir's entry.

**Cause.** [The deletes that follow a failed put](cache-put-leaves-old-entry.md) stopped when the shard had no owner, and a deposed node knows of none. By reading, a node that had yet to learn of its seal kept the put itself, and took that for success.

**Fix.** The deletes go on until the node is in touch again. A put that succeeds while its node is out of touch is remembered, and its entry is deleted later if the shard turns out to have moved.

**The first form** made such a put prove its owner, as a match does. A model tester showed that every put then took 7 s while the store was down. The test of that is `its_cache_put_does_not_wait_for_the_store`.

**Cost.** With no lease, a put waits up to 5 s if its shard has no known owner. A node remembers 4,096 such puts, and gives up further ones.
At first they shared that room with failed puts' deletes. A model tester saw by reading that ordinary puts with no coordinator then left none for those: `puts_that_worked_with_no_lease_leave_room_to_mend_one_that_failed`.

**Test.** `its_cache_put_leaves_no_old_entry_on_its_heir`.
