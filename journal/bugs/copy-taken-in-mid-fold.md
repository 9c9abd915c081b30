# `accept-loss` left out the last writes of a copy that was taken in mid-fold

The test of the manual's procedure for an older copy of a log bucket failed once on busy cores: a queue came back without all its messages. That run's files were not kept, so the cause was worked out from the code, and then shown on storage alone, with no history.

**Cause.** The copy had a fold's pack, but not yet its checkpoint. The shards' later estate named that pack, so what remained of an object was its state there. The copy's own log still replayed from the checkpoint before, and passed that state within one step.
An object is put back only if the copy has a step that ends in what remains, so it was taken to be up to date. The window is about two puts in every fold.

**Fix.** The replay already noted the digest of each commit in the tail, to order a copy and a backup. What remains is now also looked for among those, if its pack lies in that bucket. `a_copy_that_was_taken_in_mid_fold_improves_on_that_folds_pack` fails without it.

**A second race in the same test.** A restored cluster's first packs lie in the control bucket. A copy of the log bucket whose checkpoint still leads to them is of no use for those shards once they have been merged and swept, and the backup is used instead.
Nothing can mend that, so the test now waits until they have gone before it takes its backup and its copy. It asserts what it did before, and passed 24 runs of 24, eight at a time on three cores.
