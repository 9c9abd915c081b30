# A transaction that deletes a facet and awaits a call stalls in a busy process (open)

**Found by** reading, as a lead of [the fix for removals](deletion-saved-without-its-turn.md).

**How it shows.** `storage.transaction()` calls `facets.delete()` and then awaits another object, while a loop of timers keeps its process from ever being idle. After 30 s the call fails. Without the deletion it takes 2 s,
and without the loop 7 ms.

**Cause.** The removal waits for the transaction, the gate holds the call for the removal, and the transaction awaits the call. Only an idle loop ends that wait.

**Not fixed.**

| Option | Why not |
| --- | --- |
| Save the removal after 2 s, as when the transaction only follows it | One that works that long inside its process is whole today. A reset would then keep its deletion and lose its writes, and a stall is better than a loss |
| Let output pass, and keep the removal uncommitted | The commits of the object's other facets, and the checks of pages read from disk, wait in the same change. It needs a new state in the gate, which we had no time to test |

**Test.** `a_transaction_that_deletes_a_facet_may_await_a_call_in_a_busy_process`, an expected failure.
