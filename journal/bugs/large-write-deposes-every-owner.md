# On narrow links a large write deposed each owner in turn

**Found by** a model tester of [the fix for a slow uplink](slow-uplink-keeps-shards.md), with the kernel's own traffic shaping.

**How it showed.** Every node's link carried 8 Mbit/s. A write of 24 MB deposed each owner in turn, stalled other objects for up to 41 s, and never succeeded, in 10 runs of 10. A lone node never confirmed it.

**Cause.** The write is several slots, sent at once, and each was judged by its own bytes. TCP shares a full queue unevenly, so the oldest stood still for seconds while the others moved. It was reported as failing and not as
crawling, which no leader excuses, and its copies took more of the link. The earlier tests' links were fair, and had no queue.

**A wrong guess** was the limit of 2 s on connecting. Our runs failed with no such error in any log. One would have done the same harm, though, since a slot's movement didn't count after any error.

**The fix.** A put is neither failing nor sent again while any put of its log moves. Once a log has crawled for 2 s, it may seem still for 3 s, since its last bytes are in the queue. A slot's movement stops counting only
when an attempt fails after it has moved.

| Link's queue | Before | After |
| --- | --- | --- |
| 200 ms, three nodes | Four tries, four nodes deposed | One deposed; the second try is saved in 35 s |
| 2 s, three nodes | The same | Saved in 29 s; none deposed |
| 200 ms, one node | Reset after 66 s | Saved in 43 s |

Each is one run, of the first version.

**What that version broke.** A model tester lost one answer on a link that was a third full. Later puts kept moving, so the slot got no copy for up to 23 s. A slot is now excused only until one that was sent 0.5 s after it
last moved is saved. The lull was also 5 s, and counted as lag once it was over, so the node could be deposed before its copy was answered.

**Tests.** `narrow_tests::*` in the log's tests.

That version also shortened the queue in the log's own tests from 3 s to 2.5 s, which a second reader called a loosening. It is 3 s again. We expected that to fail, and it passed 200 runs of 200.

**Cost.** A node that is cut off while it crawls is replaced 2.5 s later. If it loses only the answers, its queued uploads are sent first.

**Still open.** The second version sends more copies on a full link. With it the write was saved in 55 s behind a queue of 200 ms, and behind those of 50 ms and 2 s its object was reset by workerd's timeout, twice each. We had no time to find out why.
`a_large_write_on_a_narrow_link_with_a_long_queue_is_saved` shows it on real processes, behind a relay that queues 2 MB of each connection. With that queue the write was unanswered after 90 s, and with none it was saved in 32 s.
`a_large_write_on_a_narrow_link_stalls_no_other_object` shows the stall, with no queue. Both depend on the machine's timing, so each may also pass.

The first such write in an hour, or under a new leader, can cost a failover, and the second stalls its node's other objects for as long as it takes: 11 to 20 s in these runs.
The test is `expected_failure_a_second_narrow_link_among_wide_ones_costs_its_node_its_shards`.
