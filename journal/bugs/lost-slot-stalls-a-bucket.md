# One missing slot stalls all who write to its bucket (open)

**Found by** a model tester of the fix for [young copies](young-copy-trusted.md), which caused it.

**How it shows.** A live node's newest slot is removed just after it was saved, and that node writes again. Other nodes' objects stall for 53 to 93 s, where 0.4.0 stalled for 0.8 s. No write is lost.

**Cause.** That store gives the same answers as a copy that was made just before the slot. The node objects for a minute, and its last objection counts for 10 s more.

**What we tried.** Four waits, in the simulation, on 16 seeds each. The replica lags by 0.5 to 1.5 s, and the original then comes back. Most runs that fail lose a write or read stale state.

| Wait | Stall after a lost slot | Runs that fail if a replica stays for 10 to 15 s | 20 to 55 s | 90 to 120 s |
| --- | --- | --- | --- | --- |
| 2 s | 16 s | 3 | 9 | 9 |
| **60 s** | 74 s | 0 | 0 | 6 |
| For good | For good | 0 | 0 | 0 |
| 60 s, and for good if the slot before is missing too | 74 s | Not run | Not run | 0 |

So each second taken from the stall is one in which a copy takes writes. The older bug lost data, so its fix stays.

We built the last row to end the loss after a minute, and took it back. With it, a store that loses a scribe's last few puts stops the cluster until an operator acts, and `both_shared_logs_lose_their_last_puts` failed.
That store, too, answers just as a young copy does.

**Not built.** A second file, put after each slot that no other follows. A store that has it and lacks the slot is no copy. It would double a quiet node's puts, and help only if the slot alone is lost. A store that loses its last puts loses both.

**A lead.** The tester once saw a second stall 20 s after the first, by an objection to a slot that nobody had removed. Its writer had probably trimmed it. None of the 16 simulated runs stalled for over 75 s, and we did not trace it.

**Test.** `a_store_that_loses_a_live_nodes_newest_slot_stalls_nobody` is an expected failure.
