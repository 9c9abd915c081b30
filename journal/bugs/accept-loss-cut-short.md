# An `accept-loss` that was cut short left open objects unsaved

**Found by** a model tester of the operator's tools.

**How it showed.** The command got Ctrl-C near its end, and a second run exited with 0. All 30 open objects answered with their data until a deploy, and were empty after it.

**Cause.** The work ran inside the request, and was dropped with it. It had replaced the lost pack by then, and only it knew which objects had yet to be saved.

**Fix.** A run that has begun on a node goes on to its end, and the next waits for it.

**Cost.** Ctrl-C no longer stops it.

**Test.** `an_acceptance_that_is_cut_short_and_repeated_saves_every_open_object` cuts it after each round trip in turn.
