# The test of 3,000 alarms once got a 502

**Found by** CI: `alarms_that_fall_due_together_all_run_within_the_memory_budget` failed with "The function stopped before it answered".

**Cause and fix.** [Room was given out twice](../memory-budget.md#room-that-was-given-out-twice), and a process was killed for memory with a request in it. That was fixed earlier, with too few runs to show it.

**What we ran.** That fix passed 33 runs of 33 with requests beside their objects, and the code with them apart passed 12 of 12. Two or three ran at once on 20 cores, under a load average of 60 to 150.
The failure was seen on an idle machine, where objects open faster, and we had none. With requests apart, the end of a process for objects can no longer take a request with it.

**The testers' own cases of memory,** one run each on one node with a budget of 1,000 MB. After a burst of 27,180 objects with alarms, both tenants answered every request, and processes held 826 MB (`memory-lockout`).
With 10,000 alarms due at once, all 6,000 that were sampled ran, at most 6.4 s late, and another tenant's were 1 ms late (`alarm-storm`).
