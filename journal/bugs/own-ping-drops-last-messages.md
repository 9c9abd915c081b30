# A client that had sent a ping of 19 bytes lost its last messages

**Found by** a model tester of [the fix for busy processes](busy-process-drops-last-messages.md). 0.4.0 has it too.

**How it showed.** A client sent a heartbeat with a time in nanoseconds, and later three messages, and left with no Close frame. On an idle node 24 of 90 messages arrived.

**Cause.** The node follows a departed client with a ping, and ends the connection once that is answered. It knew the answer by its length alone, at any time in the socket's life.

**Fix.** It compares the payload. Counting pings and pongs would not do, since workerd may answer only the last of several.

**Test.** `calls::ends::a_clients_own_ping_is_not_taken_for_the_nodes`.

**Cost.** None. A client that pings with the node's own words can still lose its own last messages.
