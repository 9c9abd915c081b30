# A node that was cut from one peer failed calls to that peer's objects

**Found by** a model tester of recorded histories, on release 0.2.1. [Draining one end](../partial-cuts.md) and failing its `/ready` helped only behind a load balancer that heeds it. A client
that kept to that node had errors for the whole cut.

**Cause.** The drained node ran requests itself, and a call goes straight to its owner.

**Fix.** A node that is not ready, and finds a serving node silent, offers each request to others that serve. Those reach each other, or one would have been drained. This uses the
forwarding that was there. Relaying the calls instead would need a new kind of connection for stubs, and another path for KV, R2 and queues.

Only the first three nodes in the function's rank are tried. Taking any three that aren't known to be silent would walk a node that is cut from all through the whole fleet, at 0.6 s for each.

**Cost.** One more hop during such a cut. On a node that is cut from all, a function's first requests may wait up to 1.8 s before they run there.

**Left.** Both of these need calls to be relayed, and have tests that are expected to fail.

- A request for a WebSocket can't be forwarded: `a_node_that_is_cut_from_one_peer_opens_sockets_to_its_objects`.
- A node takes forwarded requests until the leader has drained it, and their calls fail as retryable: `a_request_is_not_forwarded_to_a_node_that_has_just_been_cut_from_the_owners`.
  It could refuse offers once an owner is silent, but that takes 1.5 s to know. And after any node's death every home would refuse, so each entry node would start the function just when the heirs need their cores.

The two reproductions from 0.2.1 assume that a tenant has objects on every node, which is no longer the default, so they stop before their cut. With that layout, in one run each and a cut of 40 s,
the pair's longest stall was 5.5 s, and the forwarded requests' was 3.0 s, just over that reproduction's limit.

**Test.** `faults::detours::a_node_that_is_cut_from_one_peer_serves_its_objects_through_a_third`.

**A fix for WebSockets was built and undone** (6b56f77). The two bodies of one call between nodes carried an HTTP/1.1 connection, so a third node could open the socket. A model tester of it found that 37 of 120 clients
that left with a message unread lost their last messages and their Close frame, and none of 240 on a direct path. By reading, the entry node drops both halves of the tunnel at the client's first error.
It should carry the client's bytes to their end, and discard what comes back. That was not built, and a refused socket is better than one that drops messages.
