# A revert overwrote the namespace that had taken another's name

**Found by.** A model tester, who read the code. A test then showed it.

**How it showed.** With `items` renamed and a new `items` made, `revert --namespace items` wrote the old one's keys into the new one, and reported success. It would also have removed the new one's own keys.

**Cause.** The name was resolved apart in the backup and in the cluster, so that a namespace that was deleted and made again could be reverted. A renaming looks the same.

**Fix.** Two ids pass for one namespace only if the backup's is gone from the cluster, and the cluster's is not in the backup. Otherwise the command names both and changes nothing.
Following the id in silence was the other way, but the operator may have meant either.

**Test.** `data::reverts::a_name_that_has_passed_to_another_namespace_reverts_neither`.
