# The storage model could miss an early reply

**Found by** CI: `the_model_catches_broken_variants` failed once with "early-reply went unnoticed".

**Cause.** The model ended a node's lease in the same instant as it cut the node from the store. An early reply was then lost only if its put had not yet been sent.
That showed in 25 of 200 seeds. A seed also doesn't fix a run here: three runs of the same binary caught it on three different sets of seeds. So any run of 48 could miss it.
The first guess, that a change to the store's client had hidden the flaw, was wrong. What made runs differ is [tokio's `watch`](model-not-fixed-by-its-seed.md).

**The fix.** A node that is cut off now keeps its lease for up to 1.5 s, as a real one does. The seeds and the assertions are the same.

| Flaw | Caught before | After, of 48 |
| --- | --- | --- |
| `early-reply` | 25 of 200 | 37 |
| `no-lease-check` | 14 of 48 | 13 |
| `commit-after-release` | 47 of 48 | 48 |
| `shared-pack-deleted`, `release-forgets` | 48 of 48 | 48 |
