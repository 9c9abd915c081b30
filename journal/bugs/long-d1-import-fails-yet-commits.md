# A long D1 import was reported as failed, and committed

**Found by** a model tester, who also suspected exports.

**How it showed.** Wrangler gave up after 300 s, having said that a retry is safe. The import committed, and the retry applied it again.

**Cause.** The node answered only when the import was over. Wrangler expects to poll.

**Fix.** After 25 s the answer is "active", with a bookmark. The node that began the job saves its outcome beside the file, so a poll may reach any node. Exports do the same.
Until then it renews a note that the job runs. A poll that finds neither, a minute after that node has stopped, says that the outcome is unknown, and not that it failed.

Keeping jobs in memory would not do behind a load balancer. Asking the database's process would not either: it is busy, and remembers only its last slow import.

**Cost.** A client of the API other than Wrangler must poll, as on Cloudflare. Until the cluster has format 4 the request is held as before, since an older node answers a poll with an error.

**Test.** `a_long_import_and_an_export_behind_it_are_polled_to_their_ends`.

## The retry after a broken connection

The import also went on if Wrangler's connection broke, and the retry applied it again. Wrangler sends its file's digest first, and accepts an import's progress in place of a URL to upload to.
So an import is now remembered by that digest until a client has been told of its end, or for an hour. A retry joins one that still runs. If it has committed, or may have, the retry is refused once, and told so.

| Also weighed | Why not |
| --- | --- |
| Stop an import that nobody polls | It can commit before that is noticed |
| Answer the retry of a committed import with its result | Whoever has dropped the tables since, and means to import again, would be told of a success |

**Cost.** Four more small writes for an import.

**Left.** A connection that breaks as the last answer is sent counts as told. So does one whose break a proxy hides from the node. Its retry makes the very requests of a second import that is meant, so no server can serve both.
The expected failure is `the_retry_of_an_import_whose_last_answer_was_lost_does_not_apply_it_again`. Joining also [caused a bug](overlapping-imports-applied-once.md).

**Test.** `the_retry_of_an_import_whose_client_has_left_does_not_apply_it_again`.
