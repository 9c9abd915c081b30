# A second slow machine waited for the takers to rest

**Symptom.** Hosts took the cores of two nodes of twelve at once. One was emptied in 0.6 s, and the other only after 8 to 10 s, so write p99 was over 200 ms in that spell.

**Cause.** A node that was taking a group, or had within 4 s, could take no other. The first machine's seven groups had gone to seven of the eight prompt nodes. Each plan that found no taker also cleared the second machine's debt.
We inferred that from the times of the moves, and the replay then showed the same.

**Fix.** Such a node may take groups, and ranks behind those that are free. A failed plan leaves half of the debt that is needed.

**Test.** `slow_machines::a_machine_that_turns_slow_just_after_another_does_not_wait_for_the_takers_to_rest`
