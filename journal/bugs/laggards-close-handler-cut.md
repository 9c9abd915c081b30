# The close handler of a lagging client was cut

**Found by** a model tester of sockets, in [an earlier fix](slow-reader-closes-room.md), before its release.

**Cause.** Laggards were dropped as the object was revoked, with a wait of their own, of 1 s. By then the object could call no other that was leaving.

**Fix.** Dropping them is a step of `HandOver`, taken while the object still works. So their handlers are promised work like any other, and the separate wait is gone.

A socket now lags only if it has not taken a frame 0.2 s after that was saved. The tester had seen quick deploys close 9 of 11 rooms with the store 300 ms away, where every frame waits longer than the grace. We did not run that again.

**Cost.** A room that has frames on their way after its 0.4 s stalls for one more commit and 0.2 s.

**Test.** `calls::lobbies::a_deploy_waits_for_the_close_handler_of_a_client_that_lags`.
