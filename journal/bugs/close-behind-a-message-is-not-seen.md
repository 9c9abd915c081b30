# y-partyserver still lost edits, after three fixes

**Found by** running the tester's first case again. The [first](closed-socket-cuts-pending-save.md), [second](closed-plain-socket-cuts-pending-save.md) and [third](close-in-flight-hides-timers.md) fixes had each passed a test of their own.

**How it showed.** 24 of 24 documents lost their last edit at a deploy or a drain, as before any fix.

**Cause.** The owner watches a socket's line for its client's Close. Frames from an entry arrive in batches, and the watcher was shown each batch as if it were one frame.
A Yjs client sends a last message right before its Close, so the Close was never first. Our tests' clients closed alone.

**Fix.** A watcher is shown every frame.

**Wrong guesses.** That a Close with no code was parsed differently, and that the count was dropped too early. One logged count, `visits=2 closed=0`, led to the cause.

**Test.** `calls::lobbies::a_socket_that_closes_right_behind_a_message_cuts_no_timer`. The case now passes.

**Cost.** The owner reads the kind of every frame from a client, not only of each batch's first. We did not measure that.

**Lesson.** The second fix's entry says "We did not run y-partyserver again", and the bug was still taken off the list.
