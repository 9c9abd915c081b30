# A burst of D1 queries was reset as one runaway

**Found by** a model tester of the services (`d1-burst-taken-for-loop`).

**How it showed.** Of 130 queries of 0.4 s that were sent at once, 129 failed with "may or may not have been committed".

**Cause.** All were passed to the database's process at once, and each was given 30 s from then. So the last were timed for those before them, and the first to run out ended the process under all.

**Fix.** A database's queries take turns in the node, and the 30 s begin with the turn. One that has waited 15 s is refused as not run. The wait for the store is outside the turn, so commits still share puts.

**Test.** `a_burst_of_queries_is_answered_or_refused_and_never_taken_for_a_runaway`.

**A wrong guess.** We took it for [the watchdog's bug](burst-taken-for-a-loop.md), as the tester had. The case still failed once that was fixed, and its log said that the process "was no longer needed".

**Cost.** The process is idle for a round trip between queries, which lowers a busy database's rate by an amount that we did not measure.
