# A bucket that loses its anchors stalls writes

This bug is partly open.

**Found by** the author of anchors, a model, by reading.

**How it shows.** Once several files in `anchors/` are deleted, every process takes the bucket for an old copy.

**Cause.** Those files were all that showed a bucket's age.

**Fix.** A process's [last slot](young-copy-trusted.md) stands in for the anchors before it. The leader always has a recent one in the control bucket, so it goes on, and its next anchors let the others go on too.

**Test.** `a_bucket_that_loses_all_its_anchors_while_the_leader_logs_there_is_soon_used_again`.

**Still open.** The leader has no slot in a log bucket, which must be claimed again. And nodes now remember anchors over a restart, so a control bucket that loses them with no leader running needs `leasehold accept-copy`.
Neither loses a write. `a_log_bucket_that_loses_its_anchors_is_soon_used_again` is an expected failure.
