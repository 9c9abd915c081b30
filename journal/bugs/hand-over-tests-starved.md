# A hand-over that lost its leader stalled for 1.03 s beside other fault tests

**Found by.** The full test run, on c7f2440: `faults::moves::the_leader_loses_the_nodes_as_shards_are_released_to_it`, whose limit is 1 s.

**How it showed.** The new leader led about 0.7 s after the release, and a write through two objects ended 0.4 s later. Writes had been slow before the fault too, with a p99 of up to 400 ms.

**Cause.** The three fault tests beside it slowed its store. The stall is a fixed 0.2 s and then many store requests in turn.

| The same test | Longest stall of each run, s | MinIO's slowest put, ms | Write p50, ms |
| --- | --- | --- | --- |
| Alone | 0.66, 0.60, 0.51 | 31 to 40 | 25 to 27 |
| Four at once | 0.61, 0.76, 0.98, 0.78, 0.57, 0.59, 0.47, 0.63 | 53 to 124 | 28 to 35 |
| In the run that failed | 1.03 | 122 | 87 |

**Fix.** The tests of `faults::moves` run alone. Their limits and load are unchanged.

**Cost.** The test run takes longer.

**What is left.** Recent fixes thinned the margin: a takeover makes more reads, and a write through two objects waits for two puts. On a store that is this slow, users will see over 1 s too.
