# `accept-loss` wound back objects whose files were on the node's disk

**Found by** the model developer of [the rescue of open objects](accept-loss-discards-whole-objects.md), as what that left.

**How it showed.** An object was emptied if its process was killed while the command waited for it. So was a large one whose lost pages had arrived, while others had not.

**Cause.** The rescue used only files that are fit for another process: closed, and complete.

**Fix.** A rescue checks every page against the last commit, so it is now offered the files of a killed process too. It waits for a file that is still arriving.
It refuses an object with an unfinished commit, whose pieces the checksum includes: it would have saved half of a transaction.

**What no fix can save.** A new object of up to 64 KiB has no file, and ends with its process. The first test used one, and still failed. Pages that were lost before they arrived are nowhere either.

**Cost.** The command, and a move of that shard, wait for the large file.

**Tests.** `accepting_a_loss_keeps_an_object_whose_process_ends_before_it_is_saved`, and in the storage tests `accepting_a_loss_waits_for_the_rest_of_a_file_whose_lost_pages_have_arrived`
and `a_holder_that_stopped_in_mid_commit_saves_no_half_of_it`.
