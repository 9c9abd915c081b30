# A deploy cut an answer and kept its socket open

**Found by** a model tester of sockets that follow their object, before their release.

**How it showed.** A `webSocketMessage` handler returned at once, and left its answer to a timer. A deploy cut the timer. The socket stayed open, so its client never learned that no answer would come.

**Cause.** A socket was left off the guest list only if a handler for its own message was still running. But any work of the object may owe a frame to any of its sockets.

**Fix.** If a move cuts a call or pending work, [all of that object's sockets close](../../docs/websockets.md#what-closes-at-any-move) with 1012.

**Left.** Background work [other than timers](unseen-timers-cut.md) in a facet, or before date 2024-10-14, can't be seen.

**Tests.** `calls::guests::sockets_that_cannot_follow_their_object_close_with_1012`.
