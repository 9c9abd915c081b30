# A commit that had no room could end its process

**Found by** CI: `only_the_call_whose_write_was_refused_is_told_that_it_was_undone` failed now and then on a busy machine.

**How it showed.** A D1 write at its tenant's share of the disk was told "may or may not have been committed", where it should hear that it was undone. Its process had exited with status 74, with whatever else ran there.

**Cause.** Any bytes that a process sends between a write and its commit put that object's output [on hold](../capturing-commits.md#output-that-is-ahead-of-its-commit), whoever they are for. A commit with no room ended the process if there was such a hold,
since the output might tell of the write. That rule is older than the record of a lost turn, which now reaches the node before the hold ends, and has it break off such output. We did not trace which bytes they were in the test. The answer to a watchdog's probe would do.

**Fix.** The rule is gone. Such a commit is now treated like one that breaks a deferred constraint. The process still ends if a removal of files is half done.

**Test.** `a_commit_with_no_room_is_known_as_lost_before_its_output_is_let_go` pipes a chunk to a socket in the write's own turn. Two earlier forms of it, which sent the chunk in a response, never caused a hold.

**Cost.** None.
