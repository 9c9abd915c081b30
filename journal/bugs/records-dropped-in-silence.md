# Records were dropped, and counted as sent or not at all

**Found by** a model tester who tried faults from public reports.

**How it showed.** A title that `slice` had cut inside an emoji lost its data point and its whole tail event, and its log line arrived as raw JSON at INFO. So did a line of over 256 KiB.
Records counted as sent when a gateway redirected them to a sign-in page, or the collector rejected them in a 200. Five tries were used up inside a `Retry-After`, and full batches were just over nginx's 1 MiB.

**Cause.** JSON allows half of a surrogate pair, serde refuses it, and each caller hid the error. The HTTP client followed a 302 as a GET, and the answer's body was never read.

**Fix.** `model/src/json.rs` reads such a half as U+FFFD, and only looks for one after a parse has failed. Doing that in the glue would have missed workerd's own log lines, and files that Wrangler sends.
A tail is told of any event that it can't be given. A long line is cut between characters, and each piece keeps its level. The exporter follows only 307 and 308, reads `partialSuccess`, waits as it is asked, and halves a batch after a 413.

**Tests.** In `reports`: `a_collector_gets_data_points_and_the_logs_of_functions_that_ask_for_it` and `only_records_that_a_collector_takes_are_counted_as_sent`.
