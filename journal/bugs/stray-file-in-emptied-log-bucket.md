# A restored cluster refused a log bucket for one stray file

**Found by** a model, in work on restores. It was a known issue with no test.

**How it showed.** A node of the original cluster put a slot as its log bucket was being emptied. The restored cluster's nodes then said that the bucket "holds another cluster's files".

**Cause.** Any file under `logs/` or `state/` in a bucket with no `owner` was taken for a cluster of release 0.2.1, which wrote no `owner`.

**Fix.** A restored cluster keeps to a folder of its own, so such files can't harm it. It now refuses only a bucket that has both a log's first slot and folded state, as a cluster that has run there does.

**Test.** `a_restored_cluster_takes_a_log_bucket_with_stray_files_but_not_one_with_a_clusters`.
