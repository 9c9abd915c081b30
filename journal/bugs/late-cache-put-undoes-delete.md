# A cache `put` that was given up landed after a later `delete`

**Found by** a model tester with a record of requests under faults. Earlier builds have it too.

**How it showed.** A node was cut from its peers for 10 s, and a `put` there returned when its connection was given up. Another node deleted the entry, and missed. Three seconds
after the cut healed, `match` gave the deleted response. The late put could replace a newer one in the same way.

**Cause.** The put's bytes stayed in the sender's kernel, which delivered them after the heal. The owner couldn't tell that their sender had given up, and the function had been told of no failure.

**Fix.** A put first takes a numbered ticket from the owner (`cache/tickets.rs`). A delete, or a put that lands, voids the entry's earlier tickets. A put that was given up either has no ticket and was never sent,
or has one that is older than anything its function could have caused.

| Option | Why not |
| --- | --- |
| Only reset a connection that is given up | It leaves what is already on its way |
| A new ticket voids the earlier ones | A popular page that is slow to arrive would never be kept |
| Remember deletes | To forget one would be unsafe. To forget a ticket costs only a miss |

**The same mistake elsewhere.** Every call that the platform sends again by itself is a read, or names the lease, run, upload or body that it is for. Other writes to KV, R2, queues and D1 do tell their caller that
the outcome is unknown, but their bytes could arrive minutes later too, and overwrite what the caller had written since. So a connection to a peer is now reset when it is given up or its process dies (`peer/src/abortive.rs`).
Bytes that have left the sender's machine can still arrive. Tickets would close that too, at a round trip for every write.

**Tests.** `faults::stale::a_cache_put_that_was_given_up_undoes_no_later_delete`, `cache::tests`, and `a_call_that_was_given_up_is_not_sent_later` in `peer`.

**Cost.** One more round trip for a put to another node, and up to 16 MiB of tickets. Nodes of 0.2.1 neither give nor ask for a ticket, so their puts can be late until the roll ends.
