# A node whose leader stopped just after it joined confirmed nothing

**Found by** two fault tests of the cache, in `faults::stale`. It was in no release.

**How it showed.** The only coordinator was paused 0.3 s after a node had joined. Once that node's lease had run out, its output never passed the gate.

**Cause.** A node with no lease needs its log's open mark, which counts once the node is known to have been unexpired after putting it. If the put ended before the first lease came, the node waited for a renewal that was sent later, 0.5 s on.

**Fix.** A lease that is held at any time after the put will do.

**Wrong guesses.** That the node had lost its trust in the bucket. Then, since the tests passed on busy cores, that the machine's clock had leapt. They passed there because they were slower.

**Cost.** None.
