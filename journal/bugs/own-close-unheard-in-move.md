# A socket that its object closed during a move gave no `webSocketClose`

**Found by** a model tester of sockets.

**Cause.** The hand-over held the client's answering Close, as it holds any message. But a closed socket can't move, so the next process never heard of it either.

**Fix.** A leaving object waits 0.6 s for that answer, and takes it. A socket whose client is still silent is broken off before the object stops.

**What failed.** The first form let in every message on such a socket. A model tester of hand-overs showed that one kicked client which kept sending then held the object up to its cut. Only the batch with the client's Close gets in now.

**Cost.** An object that has just closed a socket stalls up to 0.6 s longer, or about 1 s if its client is silent.

**Tests.** `an_object_hears_of_the_sockets_that_it_closes_while_it_is_moving` and `a_kicked_client_that_keeps_sending_closes_no_other_socket`, in `calls::lobbies`.
