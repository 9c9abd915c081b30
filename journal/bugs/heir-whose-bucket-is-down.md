# Shards went to a region whose log bucket was down

**Found by** reading, after [a settler that had lost the store](settler-without-store.md).

**How it showed.** A quiet region's bucket had been down for 20 s when another region's node died. Shards of a jurisdiction went there, and waited for that bucket, though a healthy node could have taken them.

**Cause.** The leader tried a bucket only while one of its own nodes was in trouble, and a node that writes nothing has no trouble to report. Such an heir can't even be sealed.

**Fix.** While any node is suspect, the leader tries every log bucket. Nodes whose bucket has taken no write for 1.5 s, from the leader or from one of them, get shards only if no other node may.

**Rejected.** Trying every bucket all the time, which an idle cluster would pay for. So a planned move, which gives no warning, can still go to such a region. `a_planned_move_passes_by_a_quiet_region_whose_bucket_is_down` is an expected failure.

**Test.** `quiet_nodes::a_jurisdictions_shards_pass_by_a_region_whose_bucket_is_down`, which was an expected failure.

**Cost.** Up to four small puts a second to each log bucket, while a node is suspect or that bucket is down.
