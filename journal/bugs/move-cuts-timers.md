# A move cut the timers of objects that were in use

**Found by** a model tester of moves, before any release had it.

**How it showed.** A `setTimeout` of 8 s was cut at once if its object had a socket or ten writes a second, and the object's sockets closed. So were work over 30 s old, and a stream in an RPC's result with 3 s between its chunks.

**Cause.** A [straggler](../stragglers.md) looked for timers before it began to depart, and stopped looking if it had a socket, a stream or a call in flight. A call hides a timer, and calls pile up while the heir adopts the shard.

**Fix.** A trial's hold is the one moment at which a busy object has no call, so the trial looks. For the first 30 s it is called off if background work outlasts the calls by a third of the trial, which is 50 ms as a rule. The object then serves until a look finds none, or tries again after 1.5 s.
Only a socket that can't hibernate ends that, since it looks like a timer and never stops.

**Tests.** `timers_outlast_a_move_though_their_objects_have_sockets_or_are_never_without_a_call`, `a_stream_in_a_result_outlasts_a_move_in_a_long_pause`
