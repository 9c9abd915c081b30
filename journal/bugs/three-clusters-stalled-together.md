# Three fault tests stalled together for 11 s

**Found by** CI, in one run that shared its machine with builds.

**How it showed.** `faults::cuts::from_the_coordinators` and `from_the_store` stalled for 11 s where 5 are allowed, and `it_can_be_called_but_cannot_call_out` had a stateless request take 1.2 s. No answer was wrong.

**Cause.** Something outside the clusters. The three had their own cores, processes and MinIO, and were at different points of their faults, yet their stalls began and ended together.

| Test | Stall, by its own clock | By the machine's clock | Its fault |
| --- | --- | --- | --- |
| `from_the_coordinators` | 17.3 to 28.5 s | 18:54:05 to 18:54:16 | Had begun 12 s before |
| `from_the_store` | 9.8 to 21.4 s | 18:54:05 to 18:54:17 | Had been failed over 2 s before |
| `it_can_be_called_but_cannot_call_out` | Its set-up, and then 0 to 8 s | 18:54:05 to 18:54:16 | Had not begun |

An idle thread on each lane waited under 0.1 s for a core, so we infer the disk, which they shared with the builds. We had no record of the disk, and have not reproduced it.

**A wrong guess.** That a node had lost its trust in the store, as in [a cron run's stall](cron-run-stands-still.md). The logs show no watch after the start.

**Fix.** None. While it lasted, a leader heard only one of its three nodes. We did not find out what held the other two up.
