# A gateway's 404 was taken for a lost file

**Found by** a model tester of replicated stores, in 0.3.0.

**How it showed.** Behind a proxy that answers 404 while its store restarts, objects and R2 reads failed as damaged, which callers don't retry, and the message pointed to `accept-loss`.

**Cause.** Every 404 but `NoSuchBucket` meant "no such file". The code for deletes took any 404 for success too, though that was only read, and not seen to happen.

**Fix.** Only `NoSuchKey` says that a file is absent. Any other 404 is an outage.

**Test.** `only_the_stores_own_word_says_that_a_file_is_absent_or_deleted`.
