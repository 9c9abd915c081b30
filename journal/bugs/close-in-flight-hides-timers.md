# A deploy cut a timer while a socket's Close was being handled

**Found by** the test of [the last fix](closed-socket-cuts-pending-save.md), in about 1 run of 30 on busy cores.

**How it showed.** A client closed its socket just before a deploy. Its object's save, due in 4 s, was cut after 0.4 s, and logged.

**Cause,** read and not traced. A delivery in flight hides an object's timers, so the node's look gives no answer. The wait before a hand-over took that for no work.

**Fix.** It waits on, as for a timer, so long as the object has no caller and no open socket.

**Test.** `calls::lobbies::a_socket_that_its_client_has_closed_cuts_no_timer`. With this fix alone it still failed once. With [the next](close-behind-a-message-is-not-seen.md) too, it and its twin for plain sockets cut no timer in 160 deploys on overloaded cores.

**Cost.** A close handler that never ends puts off a move for 30 s, while the object serves.
