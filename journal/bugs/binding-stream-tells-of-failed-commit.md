# A stream to KV or R2 tells of a write whose commit fails (open)

**Found by** a model tester, when `a_body_or_a_result_tells_of_no_lost_write` failed once on a loaded machine. That test can fail so until this is fixed. Release 0.3.0 does the same.

**How it shows.** An object passes a stream to `KV.put` or `R2.put`. In a later turn it writes a key, breaks a deferred constraint, and ends the stream with "SOLD". The commit fails, and the value is stored all the same.

| Load on the process | Leaks with a failed commit | With `ctx.abort()` |
| --- | --- | --- |
| 8 clients, release 0.3.0 | 10 of 1,028 | 0 of 1,039 |
| 8 clients, today's code | 10 of 971 | 0 of 980 |
| 40 clients | 74 of 2,498 | Not run |
| One client, with timers, slow turns or a second call beside the sale | 0 of 140 | 0 of 40 |

**Cause,** read and not traced. The node breaks off streams in calls after a loss, but not HTTP bodies, which [were never seen to leak](argument-stream-tells-of-undone-write.md). That rests on workerd stopping the instance before its pump runs.
`ctx.abort()` stops it at once. A failed commit does so some turns of the loop later, and in a busy process the pump sometimes comes first. A `fetch` whose body the glue copies through a writer should be safe.

| Way | Trouble |
| --- | --- |
| Copy a binding's stream through a writer, as `bodies.js` does for `fetch` | The glue must stand in for `put` of KV, R2 and the cache, and keep a stream's length. This looks the best |
| End the process when a turn that has told any stream fails to commit | Every object would have to report its chunks, where now only those beside a facet or an entrypoint do |
| Break off all of the process's request bodies at a loss | The node can't tell whose a body is, so healthy objects' uploads would fail |

**Test.** `a_stream_to_a_binding_in_a_busy_process_tells_of_no_commit_that_fails`, an expected failure.
