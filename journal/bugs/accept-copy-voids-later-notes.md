# Accepting a copy voided notes that were written later

**Found by** a model tester of [the note on a node's disk](restart-on-an-old-copy.md), on real processes. It was in no release.

**How it showed.** `accept-copy` was run on a running cluster. Half a minute later the cluster restarted on a copy that was 20 s old, and served old state.

**Cause.** Any line that a note lacked was taken to be later than the note. But a node reads the lines only as it starts.

**Fix.** Lines and notes are dated, and a line that is older than the note voids nothing. A line that appears while a node waits counts whatever its date, so running the command again overcomes a wrong clock.
Having running nodes read the lines would need no clock, but a fleet at rest must ask the store nothing for each node.

**Test.** `to_accept_a_bucket_that_is_in_use_voids_no_later_note`.

**What is left.** If the operator's clock is ahead of a running node's, that node's notes are voided for as long as the difference.
