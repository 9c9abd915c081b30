# Backups shared a pack that had gone bad

**Found by** a model tester of backups. No release had it: it came with [cold objects](../cold-objects.md).

**How it shows.** One bit is flipped in a pack that backups share. Each later backup exits with 0 and has the same damage, and `--keep` deletes the last sound one.

**Cause.** Rebuilding every object was the only check of shared packs, and a backup had stopped rebuilding unchanged objects.

**Fix.** A run first reads each pack that it might share, and compares its hash with the record. It copies a bad one afresh, says so, and rebuilds every object.

**Test.** `a_backup_rebuilds_no_unchanged_object_and_shares_no_pack_that_has_gone_bad`.
