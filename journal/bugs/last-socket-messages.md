# A client's last WebSocket messages were dropped

**Found by** a model tester of the call path: a client sent 20 messages and closed its connection with no Close frame. The object got the close and none of them.

**Cause.** We had guessed the node's relay. A trace showed that the messages never reached it. The handler's process read them and the end in one turn, ended the
request, and closed the request's connection with its writes still queued. Behind that lay a second loss: each message is a call, the object's process takes them
one at a time, and the end of the line cancelled those that were waiting.

**Fix.** `streams/src/websocket.rs` follows the client's frames. If it leaves after a message with no Close frame, the node sends the process a ping, and passes the end on
once that is answered. A fixed pause would fail whenever the process is busy. After a frame that was cut short a ping would become part of it, so there a pause of
1 s is all. `calls/src/undelivered.rs` then keeps the hanging up from the object's process until each message has been answered.

**Cost.** Such a close reaches its object one local round trip later, or 10 s later if the function reads nothing. A client that only half closed sees a pong that it didn't ask for.

**Test.** `calls::ends::an_object_gets_every_message_of_a_client_that_leaves_without_a_close_frame`.
