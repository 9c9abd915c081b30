# One client that had stopped reading, or had left, closed its whole room at a deploy

**Found by** a model tester of WebSockets, in two cases.

**How it showed.** Ten clients that had read everything got 1012, because an eleventh had not. The same happened if the eleventh had left during a deploy a few seconds before.

**Cause.** To workerd, a frame that waits to be sent is pending I/O. A look took it for background work, and cut work closes every socket.

**Fix.** When only background work is left and its time is up, the node breaks off the sockets that have frames unanswered or have yet to return. It then [waits for their close handlers](laggards-close-handler-cut.md), and looks again. If that finds nothing, the others follow the object.

| Also weighed | Why not |
| --- | --- |
| Drop a socket once it has lagged for some time | A slow store makes every socket lag. Acting only where all would have closed can't make anything worse |
| Answer the frames in the client's stead | The whole queue would move to the handlers' process, and could end it |

**Cost.** An object with both a real timer and such a socket stalls 0.6 s longer.

**An empty message.** We had suspected that one could be lost unseen while it waited for its socket to return, since workerd counts a queue in bytes. By the same reasoning it is pending I/O, and its socket is given up. We have not run that.

**Left.** If an object sends a frame and is deployed again before its sockets have returned from the last move, those still on their way close with 1012. After a move of its shard it [waits for them](../one-event.md#a-full-region-went-on-splitting).

**Tests.** `calls::odd_guests::a_client_that_has_stopped_reading_closes_no_other_socket`. A departed client's socket is now [ended at once](close-event-lost-in-move.md).
