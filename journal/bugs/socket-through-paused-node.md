# A WebSocket that came in at a paused node stays open and silent

**Found by** a model tester of recorded histories. The manual said that a paused owner's sockets fail within 7 s. One whose client was connected to that very node stayed open for the whole pause.

**Not fixed, since it can't be.** The client's TCP connection ends in the paused machine's kernel, which goes on acknowledging. No other node has it, or can send anything on it. Only the
client, or a proxy in front, can notice the silence. The manual now says so.

**Test.** `calls::sockets::a_socket_that_came_in_at_a_paused_node_closes` is expected to fail for the silence. It also requires that, once the node wakes, no such socket answers for an object that has let go of it.
