# A busy process dropped the last messages of clients that left

**Found by** a model tester of WebSockets. 2a23c7f has it too, and stock workerd does not.

**How it showed.** With no fault, 300 clients at a time each sent three messages, and closed their connection with no Close frame. Between 12 and 59% lost all three. Their object got every close.

**Cause.** The node sends the handler's process a ping after such a client's last message, and passes the end on once that is answered. A trace of system calls showed that the pong proves too little. workerd answers at once,
but writes the messages to the object's connection only when it has nothing else to do. A busy one read the end first, and closed that connection with them unsent.

**Fix.** The preloaded library makes the write of that one pong fall short until workerd is about to sleep, by when it has written everything.

| Rejected | Why |
| --- | --- |
| A Cap'n Proto call to the process as a barrier | In the trace the first clients lost most, so the postponed writes seem to go newest first |
| A Close frame in the client's name | The handler would be told of a clean close |
| No polling until the writes are done | workerd reads the end straight after the pong, with no poll |

**What failed.** Our first form released a pong in the poll that its socket was registered with. workerd registers through a copy of that descriptor, so none was released, and each close took the node's 10 s of patience.
No message was lost, so the test passed. It now checks the time too.

**Cost.** Such a close reaches its object once the handler's process has had an idle moment, or after 10 s.

**Left.** Messages can still be lost if that process has no idle moment for 10 s, if the client left in mid-frame and it has none for 1 s, or on a descriptor above 32,767.

**Test.** `a_busy_process_passes_on_the_last_messages_of_clients_that_leave_together`. It fails five runs of five on 0.4.0. Its first form paused the processes while the clients left, and on a starved machine that lasted until the node rightly killed them as frozen.
