# A node with a slow uplink kept its shards

**Found by** a model tester who attacked [the fix for narrow links](deadlines-counted-total-time.md), which caused it.

**How it showed.** One node's link to the store fell to 1 MB/s, and an object wrote 24 MB. The node's other objects stalled for 27 s, with no error, while a quick node stood idle.

**Cause.** A put whose bytes moved was never reported as late, and a log is confirmed in order.

**The fix.** A log crawls from when a put is seen to be slow on its way, until a slot is confirmed in under 2 s. After 9 s of that the node reports the excess as lag, and says that
it is of this kind. The leader treats it as a stalled log, unless another node has crawled within the hour. A node that stops also breaks off its slow puts, since MinIO would make the seal wait for them.
The tester's script then gave a stall of 11.3 s, in one run.

**Rejected.**

| Way | Why not |
| --- | --- |
| Let small commits overtake a large one | It passes the storage test, but not the real case: objects in the writer's process wait behind it in the ring |
| Depose every node that crawls | Where all links are narrow, the write deposes each owner in turn, as in 0.2.1 |
| A large probe from the leader | It measures the leader's link, and takes from a narrow one that all share |

**Tests.** `a_log_that_is_far_behind_on_a_narrow_link_says_so`, `large_writes_that_each_take_a_moment_are_no_crawl_however_many_follow`, `a_node_that_stops_breaks_off_its_slow_puts` and
`a_write_that_crawls_deposes_its_first_owner_and_not_the_next`.

**Cost.** The large write fails, as retryable. Where all links are narrow, the first write in an hour that takes over 11 s costs a failover for nothing, and later ones stall their
neighbours as before. So do those on two narrow nodes among many wide ones. A leader of 0.2.1 deposes every node that crawls.

On a real link that did not hold: [each owner was deposed in turn](large-write-deposes-every-owner.md).
