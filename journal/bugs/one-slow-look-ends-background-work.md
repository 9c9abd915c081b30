# One slow look used up the time of background work

**Found by** the full test run on 1e209e4, in `objects::work::a_move_out_of_a_process_with_a_backlog_cuts_no_work`, on four idle cores. It had failed once before on a busy machine, which we had blamed.

**How it showed.** A move out of a process with a backlog logged one object's work as cut, with `work=Background calls=0`. That came 3.5 s into the hold, so it was not the limit of 8 s.

**Cause.** Found by reading. Background work gets 0.4 s from when the object was last seen to have calls or promised work. That time is noted before the next look is sent, and in such a process a look can take longer than 0.4 s.
So the first look that found no promised work was final. What it found may be only the tail of work that had just ended, such as a write that waits for its commit.
The cost is a false line in the log and the object's closed sockets, or a cut timer that a quick process would have let fire.

**Fix.** The time that looks take is added to the 0.4 s, up to 3 s. Without that bound, thousands of objects with endless work would each stay for the whole 8 s, since their own looks make the backlog.

**Cost.** In a process with a backlog, callers of an object that has endless background work wait up to 3 s longer for a move. With looks of 2 ms it is about 20 ms.

**Test.** `a_slow_look_does_not_use_up_the_time_of_background_work`, on the hand-over's decisions alone. The test on real processes passed 30 runs with the fix and 30 without, so it does not show that this was its cause.
[A machine with far too little CPU](backlog-cuts-pending-work.md) still cuts work at 8 s.
