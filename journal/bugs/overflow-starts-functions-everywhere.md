# Late offers had every entry start the function (fixed)

**Found by** a traced run on 100 machines, at 50,000 requests a second.

**How it showed.** Processes rose by half, 71,867 starts were refused, and 13% of requests gave up. On one machine, processes went on rising after the load had fallen.

**Cause.** An entry took one late answer to an offer for a lost node, and passed it over for all its functions. Once both of a function's choices were passed over, the entry started it, and so became late itself.

**Fix.** While the entry or its region is delayed, only failed pings show that a node is lost. [The design](../where-a-handler-runs.md) has the trace.

**Test.** `a_home_that_is_late_in_a_slow_region_has_its_function_started_nowhere_else`.
