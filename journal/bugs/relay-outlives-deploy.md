# A Worker that relayed a socket ran old code after a deploy

**Found by** a model tester of sockets that follow their object, before their release.

**How it showed.** A Worker called `accept()` on its object's socket and relayed the messages. Its old code still handled them 70 s after a deploy. In 0.3.0 the deploy closed that socket.

**Cause.** The entry couldn't tell such a caller from one that only returns the object's response.

**Fix.** At `accept()` the glue sends a first message, which the entry takes out. That socket closes with 1012 at any move.

That message was at first a fixed text, and a client that sent the same lost it. It now holds the namespace's id, which clients don't have.

**Left.** A socket that came through a service binding. Its expected failure is `calls::guests::a_socket_that_is_relayed_from_a_service_leaves_old_code`.

**Tests.** `calls::guests::sockets_that_cannot_follow_their_object_close_with_1012`, and `calls::odd_guests::a_client_may_send_what_looks_like_the_glues_own_message`.
