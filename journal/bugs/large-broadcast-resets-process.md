# One large frame to a crowd reset its object, and closed every socket

**Found by** a model's study of the system's limits.

**How it showed.** An object sent 50 KB to each of 10,000 sockets. Its process was ended for its memory, and nobody got the frame.

**Cause.** workerd copies a message for each socket, and sends none until the loop has ended. That was 500 MB.

**Fix.** The glue [gathers](../broadcasts.md) the sends, so the process has the message once. An instance that starts after a move gathers from its constructor on, since it may send before any socket is back.

**Left.** Sockets that were accepted with `accept()`, a `Blob`, and a loop with an `await` in it still cost a copy each, as in stock workerd.

**Test.** `calls::broadcasts::a_large_frame_to_a_crowd_takes_its_objects_memory_only_once`.
