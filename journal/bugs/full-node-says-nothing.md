# A node that could start nothing still asked for requests

**Found by** a model tester of overload. That it stayed ready was [known](../judging-by-work.md).

**How it showed.** A node with a third of its budget free forwarded requests to a full one, and all got 503. So did those that a load balancer sent there.

**Cause.** An offer ignored a failed start. A function's home never looked elsewhere, and `/ready` knew nothing of processes.

**Fix.** An offer is declined if the start fails, or has waited half a second for memory. A node that has been refused memory, or can't start processes, offers its own cold requests to others.

A fault that all nodes share must leave them ready, so a node turns unready only on evidence that another does better. For a defect, that is the leader's sidelining it. For memory, it is a peer's taking a request
after 10 s in which no tenant had room here. That holds for 10 s, and the next cold request renews it. One greedy tenant can't cause it, since others may overdraw beside it.

**Cost.** A full node that gets no traffic is ready again for a moment every 10 s. A WebSocket that needs a new process there in that moment gets 503.

**Left.** Past the leader's cap for a region, a defective node keeps its shards and stays ready. So does one that has no object to start, since only those starts prompt the trial.

**Tests.** `a_node_with_no_memory_tells_its_peers_and_its_load_balancer` and `a_node_that_cannot_start_processes_is_not_ready_and_forwards_its_requests`.
