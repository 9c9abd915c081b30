# A planned move could close sockets that should have followed

**Found by** `a_chat_loses_no_socket_and_no_frame_to_deploys_a_split_and_a_drain` on crowded cores, on a branch that was not merged. Sockets closed with 1012, and no frame was lost unseen. Two of its three causes were in code that is here too.

| Cause | Fix |
| --- | --- |
| A line has at most eight batches at the gate. A later one could reach it after the shard's release, and was refused. It held the word that a message was taken, so the entry had that message in doubt | A hand-over ends once its sockets' lines have, or after 1 s |
| The freeze used methods that were looked up only for a granted instance. In a process that had made none it threw, so nothing was listed | The freeze looks them up too |

The third, an object that leaves again before its sockets have returned, now [costs only those sockets](slow-reader-closes-room.md).

**Cost.** A blocked line delays its object's move by 1 s.

**Test.** The chat. Both are races, and no test fails every time without these fixes.
