# A store that ignored conditions and denied a file passed both fences

**Found by** a model tester of the storage core, on the tests' store. Distributed MinIO has told both lies in [its trial](../a-replicated-store.md).

**How it showed.** A deposed owner confirmed a write over its seal. Or a seal replaced the last segment, and confirmed writes vanished with no error.

**Cause.** Both took "not found" for evidence: the owner that nobody was sealing its log, and the sealer that a slot was free.

**Fix.** The owner puts "open" in the mark as it starts, and with no lease confirms only on reading that. Its put could land late, over a sealer's. So each try has a new number, only the one that was answered counts,
and it counts only once a lease or a later grant shows that the node had not been expired by then.

The sealer offers the mark again with the condition, beside its reads. If the store takes that, a slot must be denied ten times, and be missing from a listing that shows the mark, before it is sealed.

Sealers of 0.3.0 and 0.4.0 already overwrite the mark, and no release reads another process's mark but to see that it says "sealed". So this needs no new format.

**Cost.** One put for each log, and a refused put beside each round of a sealer's reads. A node whose mark has been lost confirms nothing without a lease until a leader has granted it two more.

**Tests.** `a_store_that_ignores_conditions_and_denies_files_still_fences`, `an_owner_with_no_lease_confirms_only_by_a_mark_that_it_put_before_a_grant`, and two scenes in the simulation's `fences.rs`, which catch `absent-mark-is-open` and `seals-on-a-denial`.
The seeded runs used to keep the two lies apart, and no longer do.

**Still open.** A store that honours the condition on the mark, and ignores it only on the slot that it denies. To the sealer that is [a lost last put](../absence.md#a-lost-last-put). `a_store_that_overlooks_the_last_slot_in_every_way` is an expected failure.
Every answer that the sealer gets is one that a sound store gives if the slot was never sent, and then it must seal there. Only a second record, saved after the slot and before its confirmation, could tell it otherwise.
That doubles the puts, adds a round trip on Amazon, and fails the same way when the store overlooks both files. We did not build it.
