# Accepting a copy voided notes that were written later

**Found by** a model tester of [the note on a node's disk](restart-on-an-old-copy.md), on real processes. It was in no release.

**How it showed.** `accept-copy` was run on a running cluster. Half a minute later the cluster restarted on a copy that was 20 s old, and served old state.

**Cause.** Any line that a note lacked was taken to be later than the note. But a node reads the lines only as it starts.

**Fix.** A running node reads the lines again after it has saved a slot or seen the catalog change, at most every 5 s. That is a checked get, so a node that refuses the copy never learns the line, and its note stays void.

| Option | Why not |
| --- | --- |
| Date the lines and notes | A fast clock on the operator's machine voids later notes. And a node on the original goes on hearing its log buckets' anchors, so its note would outlive the line |
| Every node reads them all the time | A fleet at rest must ask the store nothing for each node |

**Cost.** A get every 5 s on a busy node.

**Tests.** `to_accept_a_bucket_that_is_in_use_voids_no_later_note` and `a_process_that_refuses_a_copy_does_not_hear_that_it_was_accepted`.

**What is left.** A note is still void for up to 5 s after the command, and on a node that has been at rest since. Any node that has written objects for the rest.
