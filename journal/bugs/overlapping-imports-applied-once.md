# Two imports of one D1 file both succeeded, and it was applied once

**Found by** a model tester of [the fix for retries](long-d1-import-fails-yet-commits.md), which caused it.

**How it showed.** A file adds 100 in 13 s. A second Wrangler ran it 5 s in. Both reported success, and the balance was 100.

**Cause.** The second was taken for a retry, and joined the first. No node knows whether a client that polls is still there.

**Fix.** Each client that joins gets a bookmark of its own. The first to hear of the commit claims it, in one atomic write. Any other is told that the file was committed once, for another command.

| Also weighed | Why not |
| --- | --- |
| Refuse a file while it is being imported | A script that retries until it succeeds would then apply it twice |
| Apply it again if the first client was told | That client may be slow, and be told later |

**The first form** let a request that was waiting claim the commit. A model tester froze that request's Wrangler, so the retry was refused, and a loop applied the file again.
The second form barred that only once someone had joined, so a retry that came after the end still applied the file again.
Now only a poll that arrives after the end may claim it. The tests are `a_silent_client_does_not_take_an_imports_success_from_its_retry` and `the_retry_of_an_import_whose_client_fell_silent_does_not_apply_it_again`.
A node that drains still answers at once. A model tester saw by reading that it would be gone before that poll: `a_drain_tells_an_imports_client_of_its_commit`.

**Cost.** One more small write and one more poll for an import that names its digest, and a new call between nodes, which waits for format 4.

**Test.** `of_two_imports_of_a_file_that_overlap_only_one_succeeds`.
