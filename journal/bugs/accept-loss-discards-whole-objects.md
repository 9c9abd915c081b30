# `accept-loss` threw away state that was still there

**Found by** a model tester of the storage core. A model developer found the second way while fixing the first.

**How it showed.** A pack was deleted while its objects were open. They went on serving, with every confirmed write. `accept-loss` then made them old or empty.
It did the same to closed objects whose pack had lost only its index, though their node had that index in memory and could read them all.

**Cause.** The command asked what an heir could read, and dropped the rest. It never asked what the live node could read.

**The fix.**

- A pack whose index is lost is copied, without the objects whose own patches can't be read.
- The holder of such an object is told that it has the only copy. Once it has closed its files, it commits them whole, in pieces of 1 MiB. The commit is made
  only if the files add up to the checksum of the last one. It uses the files that a deploy would keep, so it is right for facets too.

**What failed.** The first version read each file to its stored length. workerd's list of facets is shorter on disk than in storage, which pads it to a page. The storage test
passed, and only the test on a real process showed it.

A model tester then found that one object in a long transaction lost 17 of its 20 neighbours. Objects were asked back one at a time, and the blocked one's hand-over killed their process.
All are now asked at once, and a process is not killed for such an object in the first 35 s. The test is `accepting_a_loss_keeps_an_object_that_is_in_a_transaction_and_its_neighbours`.

**Tests.** `data::damaged::accepting_a_loss_keeps_what_open_objects_still_hold`, and in the storage tests `accepting_the_loss_of_an_index_keeps_the_objects_that_its_node_can_read`
and `a_holder_saves_an_object_whose_history_is_lost_unless_its_files_are_damaged`.

**Cost.** The command reads a damaged pack twice, and writes each rescued object again. A move that meets such an object can wait those 35 s. It still [gave up on some open objects](accept-loss-gave-up-on-open-objects.md).
