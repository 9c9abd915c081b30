# A cache `put` through a deposed node left the old entry for good

**Found by** a model tester of clients' records. 0.4.0 has it too.

**How it showed.** A node was cut off, and its heir was given an entry. A `put` through the first node returned at once, and long after the cut every node served the heir's entry.

**Cause.** [The deletes that follow a failed put](cache-put-leaves-old-entry.md) stopped when the shard had no owner, and a deposed node knows of none. By reading, a node that had yet to learn of its seal kept the put itself, and took that for success.

**Fix.** The deletes go on until the node is in touch again. A put, like a match, counts only if its owner can show that it still is one.

**Cost.** With no lease, a put waits for a write to the log, and up to 5 s more if its shard has no known owner.

**Test.** `its_cache_put_leaves_no_old_entry_on_its_heir`.
