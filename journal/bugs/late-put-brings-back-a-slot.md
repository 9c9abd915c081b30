# A late put brought back a trimmed slot

**Found by** a model tester of the storage core, by reading.

**How it showed.** In a unit test, a copy of a put lands after its slot was trimmed. Nothing reads the slot, but it held deleted objects' data for as long as its node lived.

**Cause.** Each slot was deleted once.

**Fix.** The writer remembers up to 4,096 slots that it sent more than once, and deletes them again with its first trim after a minute. A copy that is later still stays until the log ends.

**Test.** `a_trimmed_slot_that_a_late_put_brings_back_is_trimmed_again`.
