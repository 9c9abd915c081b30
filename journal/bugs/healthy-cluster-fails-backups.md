# Backups failed on a cluster whose objects were all sound

**Found by.** A model tester of the operator's tools, who ran backups while tenants came and went, and then followed the manual's repair of a lost part.

**How it showed.** For 8 s after a tenant was deleted, `backup` and `verify` called its objects damaged. And once a part of a pack had been lost and its
objects reverted, every backup exited with 1 while `verify` said Sound. A failed backup prunes nothing and makes the next a full copy, so the backups' disk grew by the
whole cluster at each run.

**Cause.** Both commands reported damage that harms nobody. A merge may drop a deleted object from an older pack first, which leaves a gap. And a missing part was a finding of
its own, whether or not an object needed it.

**Fix.** An object is not reported if the catalog, which is read after it, says that it is deleted. A missing part is reported only beside some other finding. It is still
noted during the copy, since that is what makes the backup look again at a pack that was merged meanwhile.

**Test.** `data::damaged::damage_that_no_object_needs_fails_no_backup`.

**Cost.** None. The backup keeps a pack with a hole, as the cluster does.

**Wrong guesses.** Making merges keep the order of erasure looked like the real fix. It would hold up merges for the sake of data that is about to go, and do nothing for the lost part.
