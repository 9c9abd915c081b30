# A test of a leader's loss stalled beside other fault tests

**Found by.** The full test run, on 2ba8e60. The run before, on c7251c7, passed it with a longest stall of 0.19 s.

**How it showed.** `the_leader_is_cut_off_from_the_store` had a stall of 1.62 s, against a limit of 1 s. It began 5 s after the new leader had taken over. No call failed, and no answer was wrong.

**Cause.** Probably a lack of CPU, which is not proven. The load average was 48 on 32 cores, and half a minute later 58, with a tenth of the time stolen by the machine's host. In the six seconds before the fault,
the writes' p99 had already reached 400 ms twice. The median of requests that call no object was 7.1 ms, against 2.3 ms in the run that passed. But the code that follows a takeover had also changed between the two runs.

**Fix.** The tests of coordinators, which allow 1 s, now take half of the machine each where they took a quarter. So do the six of layouts, though only the drain among them allows so little. No limit, load or timing has changed.

**Test.** The same. If it fails with a quiet start, the cause is another.

**Cost.** About a minute more for the whole run.
