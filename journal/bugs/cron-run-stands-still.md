# A cron run stood still with no coordinator and a slow store

**Found by** a model tester of the fix for [overlapping runs](cron-run-outlives-its-seal.md), which caused it.

**How it showed.** With no leader, and a store that answered in 1.1 s or more, a run sent nothing until one of the two was mended.

**Cause.** With no lease, a write to the log proves that the node wasn't sealed when it was sent. That proof was good for 3 s, since an heir waits 3.75 s. Such a write takes up to three requests in a row, so it had run out when it came back.

**Fix.** Once a proof takes over 0.5 s, the runner saves in the schedule that its run is slow. A proof is then good for 30 s, and every heir of that run waits 37.5 s. The mark is refused once an heir has claimed the run,
and a claim is refused unless it knows of the mark. Callees' processes serve all of a node's runs, so the longer time holds only while all of them are marked.

**A wrong guess.** At first each request of a slow run still waited for a proof of its own. The test passed, but with answers of 4 s, steps came 16 to 28 s apart, so it passed by its phase. A slow run now goes on by its last proof while the next is made.

**A second cause** came with the rule that a node with no lease serves only on a witness's word, and CI found it. A store that answers in 4 s is too late for a request, so the node took itself for cut off and stopped its processes, the
run's among them. A late answer that names no missed change now keeps running work alive (`left_behind` in `member/src/missed.rs`). A store that takes over 5 s still counts as silent,
and a node that hears no witness for 8 s must stop its processes, since it may have missed a suspension. `a_run_is_not_ended_by_a_very_slow_store_with_no_coordinator` is expected to fail.

**A third cause** came with [reading puts back](store-that-comes-and-goes.md), and CI found it. The test delays answers by 0.6 s, and by 4 s from about 7 s on. The run's first passing began under the lease, so it didn't count as slow.
It waited for an earlier commit and then for its own proof, at three requests each, and only the next passing asked for the mark, 7.4 s after the coordinator's death. So the mark was saved on the slower store, where the node had also
[lost its trust](../waiting-for-an-objection.md) in the bucket. A node with no lease and a run that is not marked now times a read of its log every 0.5 s, and asks for the mark once one is answered late.
The test failed 12 of 26 runs before, at a load of over 100 on 32 cores, and none of 25 after.

We first blamed the lost trust. To keep it through a slow answer would also keep it through a cut of that length, so we left it. Timing a witness in place of the read would have marked a node that hears only its leader.

**A sudden slowness** still stops a run for a while. With the coordinator killed and every answer delayed by 4 s at the same moment, a run that takes a step a second stood for 45 s, took six steps, and stood again (one run,
on a loaded machine). By reading, it needs one slow proof and then the saving of its mark, and two proofs in a row outlast 30 s. It is only late. Marking a run as soon as a proof is overdue would shorten that,
but a node that is cut from the store would then make its heir wait 37.5 s, so we left it.

Since a save takes one round trip, that first stand has lasted 18 to over 22 s, in eight runs side by side on four cores. The expected failure allowed 22 s in all, so it stopped showing in five of them, and once in CI. We first asked for a step within 12 s. A second reader objected that a fix which met the old limit would then go unnoticed. So the limit stays, and the failure is expected only at times. No test now tells when it is fixed.

**Tests.** `services::cron_fence::a_run_goes_on_with_no_coordinator_and_a_slow_store`, and `cron::tests::every_heir_of_a_slow_run_knows_that_it_is`.

**Cost.** Two reads a second from a node that has a run and no lease. A slow run is repeated 37.5 s after its node's seal. A schedule has a new table, `slow_runs`, which older builds ignore, as they do the claim's new field. A run still stands while a proof takes over 30 s, or its schedule's owner can't be reached.
