# A slot that was put twice lets a young copy pass (open)

**Found by** a model that ran the simulation's scene of a lagging replica on 128 seeds, where the test has 16.

**How it showed.** In 2 runs a busy node confirmed writes in the replica, and they were missing once the original was back. It has not been shown on real processes.

**Cause.** A put that is late is sent again beside itself.

1. The first put of a slot lands in the original, and is confirmed.
2. The stores are swapped, and the second put lands in the replica.
3. The next look misses the last slot that was sent once. That may only have been trimmed, so it tries again with the latest slot, and finds it.

We read that cause in the code, and did not trace those runs' requests.

**What we tried.** If the slot that was sent once is absent, and the latest was repeated, the first takes the latest's place. It costs no request, and seeds 16 to 127 then all passed, those two among them.
But the search for the variant `anchor-stays` in `no_write_is_lost_to_an_old_copy_of_the_bucket` then ran out of time. We infer that it catches that variant only through this bug, since a busy node's slots cover for its anchors.
That search needs a scene of its own before the fix can go in.

**Test.** `a_copy_that_gets_a_second_put_of_the_last_slot_is_noticed` is an expected failure.

**Wrong guesses.** That these runs had outlasted [the minute](lost-slot-stalls-a-bucket.md), and then that the node had been idle. It had confirmed within 0.3 s of the swap, and wrote 40 times a second.

**What that fix leaves.** A look asks for the slot that was sent once only if it was sent after the last anchor was seen, and the expected failure is such a case.
One more read in every look that follows a repeated slot would close it. We have not tried that.

By reading, the one file of objections also lets an objection to an anchor replace one to a slot, and a process that has long heard from its leader heeds only the second kind. In one of the two runs a node heeded none for 3.5 s.

The fix that was tried is commit 84637ed, which is only in the history.
