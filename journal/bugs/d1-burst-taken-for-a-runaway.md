# A burst of D1 queries was reset as one runaway

**Found by** a model tester of the services (`d1-burst-taken-for-loop`).

**How it showed.** Of 130 queries of 0.4 s that were sent at once, 129 failed with "may or may not have been committed".

**Cause.** All were passed to the database's process at once, and each was given 30 s from then. So the last were timed for those before them, and the first to run out ended the process under all.

**Fix.** A database's queries take turns in the node, and the 30 s begin with the turn. One that has waited 15 s is refused as not run. The wait for the store is outside the turn, so commits still share puts.

**Test.** `a_burst_of_queries_is_answered_or_refused_and_never_taken_for_a_runaway`.

**A wrong guess.** We took it for [the watchdog's bug](burst-taken-for-a-loop.md), as the tester had. The case still failed once that was fixed, and its log said that the process "was no longer needed".

**Cost.** The process is idle for a round trip between queries, which lowers a busy database's rate.

**Measured later.** Queries a second on one database, from one function, with release builds of 0.2.1 and of 30e569b, which has this fix. Each figure is the median of 7 runs, taken in turn, on one node with a folder
as its bucket. Other work kept the machine's load near 50, so only the ratios mean much. The runs don't separate this fix from the release's other changes.

| Query | Callers | 0.2.1 | 30e569b |
| --- | --- | --- | --- |
| Read a row by its key | 1 | 785 | 640 |
| | 32 | 2,439 | 856 |
| Insert a row | 1 | 92 | 89 |
| | 32 | 1,368 | 648 |
