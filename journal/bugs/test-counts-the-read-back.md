# A test of code reads counted a put's reading back

**Found by** CI, which it failed in two runs of four.

**How it showed.** `a_version_is_read_from_the_bucket_once_however_many_nodes_run_it` counted two reads.

**Cause.** The test was wrong. Every put is now read back, by a `GET` of its first kilobyte, and the test counted each `GET` of the key.
It passed only when the node that took the deploy also ranked first for that version, so that nobody read the file at all.

**Fix.** The test leaves out a `GET` of exactly one kilobyte. It still allows one read of the file. It then passed 20 runs of 20.

**Wrong guesses.** It first failed on a loaded machine, so we blamed load: a peer that missed its 500 ms, or a hedged read. One pass was taken for proof.
A test that depends on random addresses needs its repeats even when it shows no race.
