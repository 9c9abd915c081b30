# A revert of KV or R2 stopped at a barred shard that held none of it

**Found by** a model tester of the operator's tools, as a lead, and confirmed by reading the code.

**How it shows.** `revert --bucket` looks for damaged partitions first. It refused to go on if any shard of the tenant's group, or of a jurisdiction, was barred, and sent the operator to
`accept-loss`, which gives up other data. Nothing was lost by the refusal itself.

**Cause.** A table was read like a class, whose objects may be in any of those shards.

**The fix.** A table has 16 partitions with known ids, so only their shards are read. `export` gains the same. A whole class still needs every shard.

**Test.** `a_table_is_read_without_the_shards_that_hold_none_of_it`.
