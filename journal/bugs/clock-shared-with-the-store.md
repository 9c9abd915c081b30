# A wrong clock that a node shared with its store expired keys early

**Found by** the model that fixed [a wrong clock at the start](wrong-clock-at-start.md), as what its fix left.

**How it showed.** One node of three and the store jumped ten minutes ahead together. Keys with five minutes to live were missing from a list.

**Cause.** The store was the only witness of a node's clock, and a store on the same machine has the same clock.

**What failed** (73b98bc). The other nodes' median took the place of the store's time where it was further off. A model tester ran three nodes ten minutes ahead, with a right store,
and set one right. That node believed the other two, hid 48 live keys of 48, and ran a cron up to 573 s early.

**Fix.** The other nodes' time is a third reading (`model/src/env/witnessed/peers.rs`). Things fall due by the earliest of the three, and lifetimes count from the latest.
Up to five nodes are asked once a node has joined, and when the store's clock jumps. The old time holds until they have answered, or 3 s have passed.

| Case | What happens |
| --- | --- |
| One peer is far behind | Nothing, unless no other answers. It takes a majority of those that answer |
| Most peers are wrong together | This node is late by as much. Answers over 15 minutes from its clock and the store's are ignored, as S3 refuses such a node |
| A node is set right among wrong peers | The store's clock hasn't jumped, so they aren't asked |
| Peers are dead or slow | Their last reading stands for 15 minutes. With none, the store alone decides |
| Peers run 0.2.1 | The question is the check-up's `/console/clock`, which that release has. This was read in its source, and not run |
| A node starts | Its services wait for the first answers, 1 s at most |

**Tests.** `services::clock::a_wrong_clock_that_a_node_shares_with_its_store_expires_no_key` failed 3 runs of 3 before the fix. It used to wait for a second check against the store,
which a node that agrees with the store never makes. It now lists the keys for 6 s after the first, which is longer than the pause between checks. A second reader called that slightly weaker.
`a_right_node_among_nodes_that_are_ahead_expires_no_key` has the case that broke the first fix, and `witnessed::tests` has the table's other cases, but for 0.2.1.

**Cost.** Up to five messages at a node's start, and as many every 5 s while most peers differ or none answers. A right node that starts among wrong ones is now late too.
If they are behind, so are the times that it gives to R2 objects and messages.

**One peer counts too.** Release 0.3.0 needed two answers, lest one wrong clock make every node late, and didn't wait for them. So keys still expired early in a cluster of two, and just after a start.
But one of two nodes can't tell which is wrong, and late is the lesser harm. `one_of_two_nodes_that_shares_a_wrong_clock_with_its_store_expires_no_key` is the test.

**A schedule's first occurrence** was the next by the earliest clock, so a node that was behind ran occurrences from before the schedule existed. A model tester found that. It is now the next by the latest, within 15 minutes,
which is also how long a change of triggers is reported to take on Cloudflare. If it is the later clock that is wrong, occurrences are skipped until it is set right. Release 0.4.0 went on skipping them.
The tests are `a_node_that_is_behind_runs_no_occurrence_from_before_the_schedule_existed` and `a_new_schedule_waits_no_longer_for_a_fast_clock_once_that_is_set_right`.

**What was written in the meantime stayed late.** A model tester found that a right node's keys and messages were still ten minutes late after the wrong nodes had been corrected. Their times had been counted from the latest clock, and saved.

| Way | Why not |
| --- | --- |
| Count from the node's own clock if the store agrees | That is the first bug again, when those two are behind together |
| Save the doubt with each row, and take it off once clocks agree | Only the writer knows whether its clock was the one that stayed put, and it would have to remember every key |
| Keep the countdowns in the object's memory | An idle object closes after a minute, which is the shortest TTL |

The saved time stays as it was. While clocks disagree, the owner also counts the lifetime down on its steady clock, in a table that only such objects get (`services/src/countdowns.rs`). That needs no correction to come.
An heir can't read another process's steady clock, so a lifetime that began in doubt and spans a move or a restart is still late. Our first test failed on a group that was spread over every node, probably for that reason, since its third node had just joined. The tests are `what_a_right_node_writes_among_nodes_that_are_ahead_ends_on_time_once_they_are_set_right`
and `a_countdown_ends_its_own_write_alone_and_only_in_its_own_process`.
