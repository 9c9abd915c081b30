# A node that started with a wrong clock deleted live keys

**Found by** the model that fixed [jumps of the clock](clock-blip-outlasts-itself.md), as what its fix left.

**How it showed.** A key with five minutes to live was gone once its partition moved to a node that had started ten minutes ahead. So was one that a node
ten minutes behind had written, once a node with a right clock owned it. S3 accepts requests from both.

**Cause.** The clock was checked against the store's only after a jump, so its first reading was believed.

**Fix.** It is checked at the start too, and no service's object opens before that. Two clocks that differ don't say which is right, so each use takes the reading that can't lose data:

| Use | Reading |
| --- | --- |
| Hiding an expired key; running a cron; delivering a message | The earlier of the two |
| Deleting keys, messages, multipart uploads, unused bodies and unused assets | The earliest |
| Counting a TTL, a message's delay, an upload's 7 days, a body's 60 s or a D1 file's hour | The latest |
| A message's retention | The earliest, less the most that its owners may have lagged, which the queue saves |

"Earliest" and "latest" also count what the store's clock would say without a jump of the last 15 minutes. So a blip of a clock that node and store share deletes nothing.

| Option | Why not |
| --- | --- |
| Always follow the store | A MinIO with a wrong clock would expire keys early on nodes that are right |
| Refuse to start | A store that is a few seconds out would keep a whole cluster down |
| The earlier clock for everything | A node that is behind would save expiry times that are already past |

**What failed.** Queues first kept the store's time, which we took to be the same on every node. A model tester of the fix showed that it isn't: a node that once agreed with the store never asks again. With a wrong
store and right nodes, a delay of 300 s ended after 2 s. And CI found that the store's time was read with a `HEAD`, which the mock of a directory bucket refuses. It is now a `GET`.
Another tester left one request of the check unanswered, and the new node's KV hung for 27 s. Its put and read are now hedged, and its delete isn't waited for (`a_check_of_the_clock_waits_for_no_single_request`).

**Tests.** In `services::clock`: `a_node_that_starts_ahead_expires_nothing_early` and `what_a_node_that_starts_behind_writes_has_its_whole_life`. Both read `null` before the fix. `a_store_whose_clock_has_gone_ahead_makes_nothing_early` has the wrong store.
`witnessed::tests` has the shared jump.

**Cost.** Six store requests at a node's start, and six every 5 s while the clocks differ. Keys then expire, and delayed messages and crons come, late by up to the difference. That is new where it is the store that is wrong.

**A store on the node's machine** shares its mistakes. That is in [clock-shared-with-the-store.md](clock-shared-with-the-store.md).

**No fix is possible if all stay wrong.** Take a cluster on one machine that is stopped, has its clock set an hour ahead, and is started. Take another that was off for an hour. Every
clock and every file that either can read is the same, since the steady clock begins anew. The second must treat a key with half an hour left as expired, so the first does too. The same holds for a
jump while it runs, which is what a frozen machine sees when it is set right; there deletion can wait, and does, but reads can't. More witnesses only move the question to a clock that they all share.
No test is kept for this, as it would have to fail on a cluster whose clock is right.

A second model, which wrote none of this, tried to refute that, and could not. Within one boot the steady clock does not begin anew, so a step made while the cluster was stopped could be seen. But seeing a step doesn't say whether it
was a mistake or a correction. The kernel's flag for a synchronised clock says only that some daemon is content, and an outside time server is one more clock that may be the wrong one. It is now among the [assumptions](../../docs/promises.md#clocks).
