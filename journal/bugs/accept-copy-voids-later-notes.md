# Accepting a copy voided notes that were written later

**Found by** a model tester of [the note on a node's disk](restart-on-an-old-copy.md), on real processes. It was in no release.

**How it showed.** `accept-copy` was run on a running cluster. Half a minute later the cluster restarted on a copy that was 20 s old, and served old state.

**Cause.** Any line that a note lacked was taken to be later than the note. But a node reads the lines only as it starts.

**Still open,** and it has no test yet. The cure is to date lines and notes. Until then, restart every process after the command, as the manual says.
