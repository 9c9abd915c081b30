# A drain held calls for over 6 s, in a trial that was called off

**Found by** CI, after stragglers' trials had begun to spare background work.

**How it showed.** Twelve objects each left another's answer unread five times a second, and their node was drained. One call took 6.6 s. On an earlier build with the same rule, 2 of 12 runs failed, with 6.3 and 6.7 s.

**Cause, by reading and not by a trace.** An unread answer is background work that never ends, so these objects now stay for their 30 s. Each trial that is called off doubles the next, and the last began about 23 s in, and ran to the deadline.

**Fix.** A trial that background work can call off lasts 4 s at most. The test then passed 50 of 50 runs. That only shortens the stall: such an object should not be tried for promised work at all while its background work goes on, which is not built.

**Test.** `objects::neighbours::an_answer_that_is_left_unread_does_not_stall_a_drain`, unchanged.
