# Full nodes refused requests for functions that were warm

**Found by** a model tester of the fixes to memory. 0.4.0 doesn't have it.

**How it showed.** Two nodes each had their budget filled by nine functions with one open socket. Behind a balancer that honours `/ready`, 52 of 120 requests for those functions got 503, with no fault.

**Cause.** A node that had long been full turned unready whenever a peer took one of its requests, even a peer that was just as full and merely had that function warm. And an unready node declined every offer, also for its own warm functions, which the peer couldn't start.

**Fix.** The answer to an offer says whether its node has room, and a node defers only to one that has. Deferring is now told to load balancers alone, so peers still send it the requests that it can serve.

**Test.** `nodes_that_are_all_full_stay_ready_and_serve_their_warm_functions`. In the tester's case none of 120 requests failed.

**Cost.** A node of 0.4.0 doesn't say that it has room, so during an upgrade a full node stays ready, as it did in 0.4.0.
