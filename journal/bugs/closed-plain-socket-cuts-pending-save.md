# A plain socket that had closed still made a deploy cut a pending save

**Found by** a model tester of sockets, with y-partyserver's default options.

**How it showed.** The clients left, a deploy or a drain followed, and their last edits were lost.

**Cause.** [The first fix](closed-socket-cuts-pending-save.md) read the tally that only a hibernatable socket has. PartyServer calls `accept()` by default.

**Fix.** The owner watches every socket's line for its client's Close.

**Cost.** The owner reads the kind of each frame from a client. We did not measure that.

**Test.** `calls::lobbies::a_plain_socket_that_its_client_has_closed_cuts_no_timer`. We did not run y-partyserver again.
