# New limits never reached a process that had traffic

**Found by** a model tester of 0.2.1 (`limits-miss-warm-processes`).

**How it showed.** After `tenant limits --memory-mb 512`, 15 of 15 requests for 200 MB still failed. After `--cpu-ms 1000`, one computed for 17 s.

**Cause.** Limits are read when a process starts, and a process with traffic never ends.

**Fix.** Each second the node winds down the processes whose limits differ from those that they would get now. Doing it at the catalog's change would miss one that is starting.
The limit on CPU time could be changed in place, but the heap's can't, and one mechanism serves both.

**Test.** `new_limits_reach_processes_that_are_in_use`.

**Cost.** A change of either limit resets the tenant's objects and closes their WebSockets, as a deploy does.
