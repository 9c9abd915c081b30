# `revert` took another cluster's backup

**Found by** a model tester of the operator's tools.

**How it showed.** With the place of staging's backups and production's cluster file, `revert` succeeded, and production's object had staging's state.

**Cause.** Namespaces are matched by name. Only `--bucket` was compared with the cluster.

**Fix.** The place's `owner` must be the cluster's own fingerprint, that of the cluster from whose backup it was restored, or that of the first of its line. `restore`
writes the second into `restored`, and the third follows from `identity`. Comparing `identity` alone would not do: staging is often restored from production, and has the same.

**Test.** `a_cluster_is_reverted_only_to_its_own_backups_or_those_that_it_came_from`.

**Cost.** `restored` has a second line. After three restores in a chain, the backups of the second cluster are refused; `export --backup` still reads them.
A place that has lost its `owner` is refused until the next backup writes it again.
