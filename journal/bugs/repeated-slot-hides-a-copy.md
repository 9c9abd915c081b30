# A slot that was put twice let a young copy pass (one case is open)

**Found by** a model that ran the simulation's scene of a lagging replica on 128 seeds, where the test has 16.

**How it showed.** In 2 runs a busy node confirmed writes in the replica, and they were missing once the original was back. It has not been shown on real processes.

**Cause.** A put that is late is sent again beside itself.

1. The first put of a slot lands in the original, and is confirmed.
2. The stores are swapped, and the second put lands in the replica.
3. The next look misses the last slot that was sent once. That may only have been trimmed, so it tries again with the latest slot, and finds it.

We read that cause in the code, and did not trace those runs' requests.

**Fix.** If the slot that was sent once is absent, and the latest was repeated, the first takes the latest's place. It costs no request, and seeds 16 to 127 then all passed, those two among them.
It made the search for the variant `anchor-stays` run out of time, so that now has [a scene of its own](flaws-caught-by-luck.md).

**Test.** `a_copy_that_gets_a_second_put_of_the_last_slot_is_noticed`.

**Wrong guesses.** That these runs had outlasted [the minute](lost-slot-stalls-a-bucket.md), and then that the node had been idle. It had confirmed within 0.3 s of the swap, and wrote 40 times a second.

**What is left.** A look asks for the slot that was sent once only if it was sent after the last anchor was seen. `a_copy_that_gets_a_second_put_just_after_an_anchor_is_noticed` is an expected failure.

**What failed.** We had every look that follows a repeated slot ask for the last that was sent once too. That closed the case, and all 128 seeds passed. But three other tests of the simulation failed, so we took it back:

| Test | Failure |
| --- | --- |
| `every_scene_keeps_every_promise` | A trim had turned that slot into a signpost, which passed for a copy and stalled the bucket for a minute. So only an absent slot may count |
| `a_store_outage_deposes_nobody` | On a store that takes 1 to 4 s, a stall of 15.7 s, where 15 s is allowed |
| `losing_the_leader_in_the_middle_of_a_hand_over_stalls_nothing_for_a_second` | 1.03 s |

We did not trace the last two. A write waits for the slowest of its reads, but the new read also redrew every run.

**A lead.** By reading, the one file of objections lets an objection to an anchor replace one to a slot, and a process that has long heard from its leader heeds only the second kind. In one of the two runs a node heeded none for 3.5 s.
