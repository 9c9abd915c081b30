# A socket that had closed held a deploy for 30 s

**Found by** a model tester of sockets, in [an earlier fix](closed-socket-cuts-pending-save.md), before its release.

**How it showed.** An object had a `setInterval`, and its only client had just closed. The deploy returned after 30 s.

**Cause.** Two places counted sockets differently. The object's timers got their 30 s, since its socket had closed. The deploy waited for the object, since workerd still kept that socket.

**Fix.** Both use one count, of the sockets that their clients have closed. Those can bring old code nothing new.

**Cost.** None that we saw.

**Test.** `calls::lobbies::a_socket_that_its_client_has_closed_holds_up_no_deploy`.
