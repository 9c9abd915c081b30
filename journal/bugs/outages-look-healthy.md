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

## Three more outages

Model testers then found `status` at 0 with four of five nodes drained as unreachable, with no object served since a former log bucket was down, and with 128 of 256 shards barred by damage. The list of outages looked only at owners,
logs and leases. Reading it showed a fourth: a cut that would leave under a third of the nodes drains nobody, so it shows in no standing.

`status` and `doctor` now also fail if more nodes are unreachable than serve, if a serving node has not reached an owner for 5 s, if a recorded loss bars objects, or if a node has failed to read an object's state in the last 20 s.
The last needs a request for that object, and doesn't cover KV, R2 or queues. We didn't count every failed opening, since a tenant's own code can cause those.

Tests: `nodes_that_cannot_reach_each_other_show_as_an_outage`, `objects_in_a_former_log_bucket_that_is_down_show_as_an_outage`, and the end of each in `faults::damage`.
