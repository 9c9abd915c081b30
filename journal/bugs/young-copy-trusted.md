# A copy that was a moment old passed for the bucket

**Found by** the author of anchors, a model, by reading. It was left out of the promises, and had no test.

**How it showed.** In the simulation, a replica that lags by about a second stands in for the bucket. Owners go on logging there, past the slots that it lacks, and confirmed writes are missing from both stores' logs.

**Cause.** A store was known only by its anchors, which are up to 2 s old, or 5 s with no leader.

**Fix.** A look also asks for the process's last saved slot, until a later anchor comes. One that misses it objects, and every process that writes there heeds that.
A slot is rightly gone once its log is over, so it counts only while the log's first slot is there and its mark doesn't say "sealed".

**Cost.** The slot takes the anchor's place in a busy process's look. Each process that writes reads the objection's file up to four times a second. A store that loses a node's last slot now [stalls all who write there](lost-slot-stalls-a-bucket.md) for over a minute.

**What failed.** The simulation showed three faults in the first form, and [a fourth](repeated-slot-hides-a-copy.md) later.

- It asked only whether the slot's key was there. A sealer had put a seal under that key in the wrong store, so a deposed leader took an anchor there, and then stalled the right one. The slot's header is now compared.
- A store that had lost a scribe's last put stopped everyone for good. That looks just like a young copy, so after a minute the put is taken as lost, as it was at once before.
- A standby began to seal the leader's log in the copy before its claim had been checked, and that mark excused the missing slot. It now runs ahead only during a hand-over.

**Tests.** `a_copy_that_lacks_only_the_last_slot_takes_nobodys_write`, and the simulation's `no_write_is_lost_to_a_copy_that_is_a_second_old`, which catches the variant `last-slot-unasked`.

**What is left.** [No design can notice](../swapped-stores.md#what-no-design-can-notice) a copy that lacks nothing. A node whose own slots are all in the copy also confirms there until another objects. That is open: it would have to ask every other writer before each confirmation. So is a young copy that stays for over a minute ([what we tried](lost-slot-stalls-a-bucket.md)), which `a_copy_that_lacks_only_the_last_slot_is_refused_for_over_a_minute` shows as an expected failure.
