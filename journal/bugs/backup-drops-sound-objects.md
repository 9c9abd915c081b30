# One missing part of a pack kept sound objects out of a backup

**Found by.** A model tester of the operator's tools.

**How it showed.** With the first part of a pack lost, the cluster served 30 of 100 objects. The backup that was taken to save them had none.

**Cause.** The copy barred every shard of a pack if any part could not be read.

**Fix.** Every readable part is copied. Only shards whose index lay in a missing part are barred, and the check of the copy then names the objects that needed it.

**Test.** `data::damaged::a_backup_has_every_object_that_a_missing_part_of_its_pack_spares`.

**Cost.** None.

**Wrong guesses and what is left.** Simply skipping the part looked enough. But on a live cluster a part also vanishes when its pack is merged, and a shard whose objects all lay elsewhere would then keep a pack with a hole, unreported. So each shard of the pack still gets a finding, which makes the archive read it again from newer roots.
