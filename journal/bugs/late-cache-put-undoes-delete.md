# A cache `put` that was given up lands after a later `delete` (open)

**Found by.** A model tester with a record of requests under faults. Earlier builds have it too.

**How it showed.** A node was cut from its peers for 10 s, and a `put` there returned when its connection was given up. Another node deleted the entry, and missed. Three seconds
after the cut healed, `match` gave the deleted response.

**Cause.** By reading: the put's bytes stay in the sender's kernel, which delivers them after the heal. The owner can't tell that their sender has given up.

**Fix.** None has been tried. Resetting a connection that is given up would drop what the sender still holds, but not what is on its way. An owner that stores a put only
once its sender confirms it would cover both.

**Test.** `faults::stale::a_cache_put_that_was_given_up_undoes_no_later_delete`, an expected failure.
