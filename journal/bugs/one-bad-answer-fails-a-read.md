# One bad answer from the store failed a read of code, an asset or a value

**Found by** model testers of the storage core and of the services, as three leads.

| Trigger | How it showed | The fix |
| --- | --- | --- |
| One stray 404 | A function answered 502. KV and R2 threw "Network connection lost" | A file that a saved record names is asked for six times, 50 ms apart |
| One read hangs or crawls | Its callers waited for as long as it did | It gets copies, as a read of a pack does |
| One page of a listing fails | The janitor and the sweep began again, and a long listing on a flaky store might never end | The client asks for that page up to three times more |

**Cause.** Hedging lived in the log's crate, and the doubt about "not found" in storage's. The three other readers had neither. `read_named`, in the bucket's crate, now has both.
Nothing was lost or answered wrongly.

**Tests.** `data::damaged::code_and_values_are_read_past_a_stray_not_found_and_a_read_that_hangs` and `a_listing_outlasts_a_page_that_fails`.

**Cost.** A file that is really gone is reported 250 ms later.
