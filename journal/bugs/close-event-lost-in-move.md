# An object never heard of a client that left during its move

**Found by** a model tester of WebSockets.

**How it showed.** A user's only socket ended while a deploy waited for its object. `webSocketClose` didn't run, so a directory showed the user as online until something else called that object.

**Cause.** An object that is leaving is told nothing more, and its next process hears of sockets that don't return. But the entry had dropped its line as its client left, so nothing started a next process.

**Fix.** The entry breaks the socket in the client's stead, and keeps the line until the object's side has ended. If the object moves first, the entry joins the socket again and breaks it there.
We weighed having the old owner wake the object, but a node that is drained exits too soon for that.

**Cost.** The line lasts one more round trip, and at most 30 s. No message between nodes has changed.

**Left.** If the entry dies during the move, the object hears of that only once it is next called.

**Test.** `calls::lobbies::an_object_hears_of_a_client_that_left_while_it_was_moving`.
