# A delayed message came early when its node's clock was set right

**Found by** a model tester, who saw two delayed messages come early during a jump of a node's clock. That run's record wasn't at hand, so this may not be its only cause.
A [jump that the store shares](clock-shared-with-the-store.md) makes messages fall due early too.

**How it showed.** A node was ten minutes behind, and the store took 2 s to answer its check. A message was sent with a delay of 12 s, and the clock was set right.
The message came after 9.4 to 10.5 s, in three runs of three.

**Cause.** The store gives whole seconds, and its answer may be as old as the question, so it shows only a range. The node kept the end of the range nearest to its own clock.
One that was behind so counted delays and TTLs from too early a time, and one that was ahead let things fall due too soon. With a prompt store the error was about 1 s at most.

**Fix.** Both ends are kept, and later answers narrow them. Things fall due by the lower, and lifetimes count from the upper.

**Tests.** `services::clock::a_delay_is_not_cut_short_when_a_node_that_heard_a_slow_store_is_set_right`, and `a_witness_that_gives_whole_seconds_makes_nothing_early` for both directions.

**Cost.** While a node's clock differs from the store's, things are late by up to 1 s more, plus the time of a check. A difference or a jump of under 2 s still goes unnoticed.
