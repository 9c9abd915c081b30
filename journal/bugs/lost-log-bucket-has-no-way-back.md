# A log bucket that was lost for good left its shards with no way back

**Found by.** A model tester of the operator's tools.

**How it showed.** With a node dead and its log bucket empty, its objects waited for ever, which is right. But a node refused to start on the empty bucket and named no remedy, and
`accept-loss` could not run. Once the tester had found the file to delete, `accept-loss` printed 0 shards and exited with 0, and they stayed barred.

**Cause.** An empty log bucket counts as an outage, since it may be another store under the same name. Only an operator can say otherwise, and nothing told them how.
And `accept-loss` looked only at shards that already had an heir, and that the heir had already tried to read.

**Fix.** The refusal names the file, and the manual has the steps. `accept-loss` waits for each heir's first try, and fails while any shard has no owner, after doing what it can.

**Test.** `data::lost_bucket::the_shards_of_a_lost_log_bucket_serve_again_once_the_loss_is_accepted`. It first failed with "0 shards". A first version also killed the node before it had reported any write, and so met the known limit: such a log looks unused.

**Cost.** `accept-loss` exits with 1 while a jurisdiction has no node, though it has dealt with all other shards.

**Wrong guesses.** A line in the manual looked enough, until the test ran the steps as fast as a script would.
