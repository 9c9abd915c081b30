# A `revert` that was given up landed after its repeat

**Found by** a model tester of the operator's tools, for objects. For the keys of KV and R2 it was shown with a balancer that delivers a request after timing it out.

**How it showed.** The operator's link to a node dropped packets, so the command was stopped and run through another node. When the cut healed, the kernel sent the dead
command's upload again, and the object lost what clients had written since.

**Cause.** An upload of any age was taken. `import --replace` sends the same request. Keys' puts and removals were ordinary writes.

**Fix for objects,** D1 among them. The command first gets a ticket from the object's owner. The owner takes only its newest ticket, once, within two minutes and at the same epoch.

**Fix for keys.** The command first has the partitions save a random ticket, for all keys or for the one named. A partition checks it in the turn that applies a put or
removal, so the way from the command's node to the partition is covered too. A revert of all keys also takes new object tickets for all 16 partitions, since the run
before may have sent a replacement for one in which only it found damage.

Queues and schedules need none, by a reading of the code: their owner replaces them only if it can't read them, which it can after the repeat.

**Cost.** One more request for each object that is replaced. A move between the two fails the command, which is then run again. Nodes of 0.2.1 give no tickets,
so `import --replace` and `revert` wait for the end of a roll. The command of 0.2.1 sends none, and is served as before.

For keys: two new calls between nodes, and rows in `entries` whose keys aren't UTF-8, which 0.2.1 passes over. The row of a key that was reverted alone stays until the next
revert of all keys. Of two reverts that run at once and cover the same key, the earlier fails.

**Designs that would not do.** A ticket for each key misses a late removal of a key that the repeat never saw. One for each partition would make reverts of different
single keys fail each other. Tickets in memory would go when an idle partition closes.

**Tests.** `data::late`, `a_partition_that_a_given_up_revert_had_sent`, `a_key_takes_only_the_newest_revert_that_covers_it`.
