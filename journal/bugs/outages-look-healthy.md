# A control bucket that took no writes looked healthy

**Found by** a model tester of the operator's tools (`control-bucket-outage-looks-healthy`).

**How it showed.** Nodes logged to a bucket of their own, and the control bucket hung for 70 s. There was no failover and no deploy, but no alert fired and `status` exited with 0.

**Cause.** Every signal asked whether a process ran. The leader answers `status` without its log, on purpose, and goes on saying that it leads. Looking for the same mistake, we found that shards with no
owner, a dead node whose log can't be sealed and a log that saves nothing also left `status` at 0, and that no alert covered the first two.

**The fix.** Measure the effect. Each node reports the time since a renewal was granted, which needs a leader that can save. The leader reports the shards that nobody serves. Both have a critical alert,
the console shows a node without a lease in red, and `status` and `doctor` fail by one shared list of outages. We did not use the console's read of the bucket, since a bucket can be readable and take no writes.

`/ready` stays 200. The nodes do serve, and a load balancer has no better one to turn to.

**Tests.** `monitoring::outages`, and the cases of `the_alerts_fire_for_what_is_sick`. The case passes. The console's new word has no browser test of its own.

**Cost.** A script that runs `status` or `doctor` in the middle of a failover may now get exit status 1. The output is still printed.
