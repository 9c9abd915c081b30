# A socket that its client had closed made a deploy cut a pending save

**Found by** a model tester that ran y-partyserver, which saves 2 s after the last edit.

**How it showed.** Both clients left, a deploy or a drain followed, and the edit was lost.

**Cause.** An object's timers get 30 s only if it has no socket. PartyServer doesn't answer a Close that has no code, so workerd keeps that socket until it hibernates, and the node counted it.

**Fix.** A socket [of any kind](closed-plain-socket-cuts-pending-save.md) that its client has closed doesn't count.

**Cost.** Such a move waits for the timer, as it does with no socket.

**Test.** `calls::lobbies::a_socket_that_its_client_has_closed_cuts_no_timer`.
