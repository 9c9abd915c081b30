# A copy that had served went back to the writes that it had given up

**Found by** model testers of the operator's tools, on real processes. It was in 0.5.0, as two known issues.

**How it showed.** A cluster went on from an old copy of the control bucket, and confirmed writes. A log bucket with the original's later files then turned up while it was stopped: it had been down, or an old data folder named it after `accept-copy`. The next leader served the original's state, and swept the copy's.

**Cause.** The leader compared epochs from two lines of history.

**Fix.** Holdings and nodes record [their descent](../descent.md).

**Tests.** `a_log_bucket_that_returns_during_a_stop_undoes_no_write` and `a_copy_that_has_served_before_it_is_accepted_keeps_its_writes` were expected failures. `forks::*` in `crates/coordinator/tests/cluster/` has the upgrades.

**What is left.** A fork in which neither line has reached format 5.
