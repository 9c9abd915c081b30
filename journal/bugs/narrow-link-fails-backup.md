# A backup over a narrow link failed

**Found by** a model tester of the operator's tools, on 2a23c7f.

**How it showed.** With `MINIO_IDLE_TIMEOUT=5s`, as the manual asks, a backup of 150 MB at 20 Mbit/s failed 5 times of 5, with an error. With 30 s it passed.

**Cause.** Four parts of 8 MiB share the link, and MinIO seems to cut an answer whose socket stays full for 5 s. A download that broke began again from its first byte, or not at all once its patience had ended.

**Fix.** A download that has moved 64 KiB is taken up where it broke, if the file's ETag is unchanged. That is in the store's client, so a node's restores have it too.

**Rejected.** Counting the patience from the last progress would repeat for ever a download that always breaks.

**Cost.** One more copy in memory of a file that came in pieces.

**Test.** `a_backup_finishes_though_no_connection_carries_over_a_megabyte`. The tester's run at 20 Mbit/s has not been repeated.
