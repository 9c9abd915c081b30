# A second copy passed over the writes of the first

**Found by** a model tester of saves, on real processes. It was in no release, and 6313473 serves those writes.

**How it showed.** An operator went back to Monday's copy of the control bucket, served, and then went to Tuesday's, which had a later term. The log bucket was untouched. Counters that had confirmed 4 on Monday's copy served 3.
After 70 s on Monday's copy, the sweep had taken Tuesday's files, and the shards stayed with no heir.

**Cause.** Monday's leader followed the files of Tuesday's term, but that term was not in its [descent](../descent.md). So its nodes carried on that term's data, in files which said that they had never come through it.

**Fix.** Before a leader follows traces, it adds their owners' descents to the map's. That is saved ahead of the changes that follow them, so a leader that dies in between leaves nothing out.

**Cost.** A descent is of the whole map. If a copy follows a term for some shards and has served others without it, a later copy of that term takes all the first copy's files for its own, and goes by epochs as 6313473 did.
Both have then confirmed writes to those shards, so one side's are lost either way.

**Test.** `a_later_copy_follows_the_files_of_an_earlier_one_that_followed_its_own`.

**What this left.** A copy from before format 5 has no descent to add to. If it follows the files of format 5 and serves, a later copy that is in format 5 passes its writes over.
`a_later_copy_follows_the_files_of_one_from_before_the_upgrade` is expected to fail. A leader could raise the format as it follows such files, but older processes may be running then. We have not tried that.
