# A rewritten large object reads its older states in a restore

**Found by** a model tester, as a lead. It is open.

**How it shows.** An object of 250 MB that was written three times read 1.7 GB in a failover. Its first pages are served on demand, but on a slow link a call that needs many can pass 15 s.

**Cause.** A restore reads each unit of pages from every pack that has a patch of the object. Merges remove older states only once they are over half of what is stored.

**Not built.** Reading the newest patch first, and skipping pages that it replaces, looks like the fix. But a patch holds the words that changed, so most pages of a rewritten table still
need their older state, and a search for scattered pages reads whole frames around each. It would help only large random values, and cost every restore a round trip for each pack.

**Test.** `a_rewritten_object_is_restored_from_its_last_state_alone` is expected to fail.
