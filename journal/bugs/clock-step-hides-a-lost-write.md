# A wall clock that was set back could hide a lost write from a call's streams

**Found by** reading [the fix for streams in arguments](argument-stream-tells-of-undone-write.md). We did not show it on a cluster.

**Cause.** The node compares the time of a call with that of its caller's last lost write, and both are by the wall clock. After a step back, a later loss seemed older than the call, so a chunk could tell of it.
And an earlier loss seemed newer than every call until the clock had caught up, which broke their streams.

**Fix.** The node notes when a call arrives by the monotonic clock, and so knows the call's time by the present setting too. It takes the earlier of the two. A loss that is stamped in the future counts only for a call from before the step.
JavaScript has no monotonic clock to stamp the call with.

**Cost.** A stream that is open across a step back also breaks, as retryable, for a loss in that much time before its call.

**Test.** `a_clock_that_is_set_back_neither_hides_a_later_loss_nor_shows_an_earlier_one`, in `runtime/src/gate.rs`.
