# A late put made a wrong store pass for the right one

**Found by** a model that was building history, whose new draws failed 1 simulated run of 300. It has not been shown on real processes.

**How it showed.** A leader confirmed 30 slots of its log in another cluster's bucket, put its anchor there, and refused the real one for good once that was back. A node's log could have gone the same way, with its writes.

**Cause.** A slot that only one store was sent stands in for the anchor. We counted the puts that had not been refused, and assumed that a refused one has landed nowhere.

1. A slot's put is slow, and a copy is sent.
2. A proxy repeats the copy. It lands, and the second answer is a refusal. The writer reads the slot, and finds it its own.
3. One put is unrefused, so the slot stands in for the anchor.
4. The stores are swapped, and the slow put lands in the wrong one. Every look now passes there.

The run's trace shows the two puts, the reading of that slot before the swap, and the looks for it afterwards. That the copy was repeated is inferred.

**Fix.** A slot that is found before any of its puts was accepted is no landmark. One whose accepted put came first still is, so a slow store, where every put has a copy, keeps its landmarks.

**Test.** `a_late_put_whose_copy_landed_and_was_refused_proves_no_store`.

**Left.** A copy that a proxy repeats in a wrong store is refused there too. The reading that follows misses the landmark before, so that store would have to come twice.
