# After a roll back to 0.2.1, no upgraded node could join again

**Found by.** A model tester of the operator's tools, with fixed peer ports.

**How it showed.** Upgrade, roll back, and upgrade again: the first new node was never ready. It said that no leader of 0.2.1 wrote to the bucket, while one did.

**Cause.** A new process admits those of 0.2.1 only while one of them leads, and took any mark at the leader's address to mean that the leader was new. The mark
outlives the process that left it.

**Fix.** If there is such a mark, the leader's own certificate decides. A leader that can't be reached counts as new.

**Test.** `a_mark_at_the_leaders_address_counts_only_while_the_leader_is_new`.

**Cost.** One TLS handshake as a standby starts, and whenever a process of 0.2.1 calls outside an upgrade.

**Wrong guesses.** Deleting the mark on exit would miss a crash. Putting the mark in the claim would be exact, but would take a leader of the first 0.3.0 builds for an old one.
