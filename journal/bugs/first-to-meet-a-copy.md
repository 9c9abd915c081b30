# A process that was first to meet an old copy confirmed writes there

**Found by** the author of objections, a model, in the simulation. It was later repeated on real processes.

**How it showed.** An owner was paused with a counter at 3, and the bucket was copied. Its heir took the counter to 7. The copy was then swapped in, and the old owner woke, cut from its peers, 2 s before any other
process met the copy. It confirmed 4, 5 and 6 again.

**Cause.** The copy had neither the seal nor any anchor that the old owner lacked, and nobody had objected yet.

**Fix.** A process that has been out of touch [waits for an objection](../waiting-for-an-objection.md). In the same scene it now confirms nothing.

**Cost.** A coordinator that starts while no other leads waits 3 s before it claims a term, so a whole cluster's restart takes that much longer. So does a leader that wakes from a long pause. A node that
wakes with no leader waits 3 s, or 6 s in a log bucket. A write in a sound cluster makes no more requests. Amazon's own addresses, a first start and `leasehold dev` have no wait.

With no leader, a node can't tell a pause of the store from its own cut, so it watches after each. A model tester paused the store for 6 s in every 8, and no write was confirmed in 42 s, where 0.4.0 stalled for 6.7 s.
A watch now [outlasts such a pause](no-leader-on-a-very-slow-store.md), and writes are confirmed after every second one: `with_no_coordinator_writes_go_on_between_the_stores_pauses` stalls for 14.5 s.

**Tests.** `a_stranger_that_is_first_to_meet_a_copy_confirms_nothing`, `a_process_that_wakes_on_a_copy_after_a_short_pause`, and the simulation's `a_process_that_is_first_to_meet_a_copy` and `a_cluster_that_starts_on_a_copy_before_anyone_has_objected`.
