# The console hid failures

**Found by** a model tester of 0.3.0's console.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "All nodes serving" while objects were unreadable, if their callers caught the error | The page judged by rules of its own, and `status` had since gained more | The page also asks for the reasons for which `status` would fail |
| No failure for a function that hangs | A request was counted when it was answered | One whose client leaves after 5 s with no answer counts as an error |
| None for an alarm, a consumer or a cron run | Only requests were counted by function | Uncaught exceptions are too, in a column of their own |
| The Nodes table froze while text in it was selected | A guard from when tables were redrawn whole | The guard is gone. Unchanged cells keep their selection |

**Rejected.** Adding exceptions to the failed requests. One that fails a request would count twice, and an RPC's refusal that its caller expects would count as a failure.

**Left.** Times are interpolated within the histograms' buckets, and the manual says how far off that can be. Finer buckets can't be added to those of 0.4.0's nodes during a roll.
A cron run or a batch whose process is killed throws nothing, so it shows only in the node's log.

**Tests.** `monitoring::console::it_shows_failures_that_give_no_answer_and_goes_on_while_text_is_selected`, and `monitoring::outages::objects_in_a_former_log_bucket_that_is_down_show_as_an_outage`.

**Cost.** An open console asks each node for its figures once more every 2 s. A long poll that its client abandons counts as an error.
