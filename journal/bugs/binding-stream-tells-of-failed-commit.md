# A stream to KV, R2, the cache or a server told of a write whose commit failed

**Found by** a model tester, when `a_body_or_a_result_tells_of_no_lost_write` failed once on a loaded machine. Release 0.3.0 does the same.

**How it shows.** An object passes a stream to `KV.put` or `R2.put`. In a later turn it writes a key, breaks a deferred constraint, and ends the stream with "SOLD". The commit fails, and the value is stored all the same.

| Load on the process | Leaks with a failed commit | With `ctx.abort()` |
| --- | --- | --- |
| 8 clients, release 0.3.0 | 10 of 1,028 | 0 of 1,039 |
| 8 clients, before the fix | 10 of 971 | 0 of 980 |
| 40 clients | 74 of 2,498 | Not run |
| One client, with timers, slow turns or a second call beside the sale | 0 of 140 | 0 of 40 |

**Cause,** read and not traced. The node breaks off streams in calls after a loss, but not HTTP bodies, which [were never seen to leak](argument-stream-tells-of-undone-write.md). That rested on workerd stopping the instance before its pump runs.
`ctx.abort()` stops it at once. A failed commit does so some turns of the loop later, and in a busy process the pump sometimes comes first.

**Fix** (`calls/puts.js`). In a process that runs objects, the glue copies every such stream through a writer, which waits for the commit. Looking for the same mistake elsewhere found it in the cache, and in the two kinds of `fetch` that
`bodies.js` did not copy already. With 40 clients, and streams of known length:

| The stream goes to | Leaks before | After |
| --- | --- | --- |
| `KV.put` | 4 of 480 | 0 of 480 |
| `cache.put` | 2 of 480 | 0 of 480 |
| A server outside | 13 of 480 | 0 of 480 |
| The same, in a `Request` of up to 128 KiB | 3 of 1,440, with the first version of the fix | 0 of 1,440 |

| Other way | Why not |
| --- | --- |
| End the process when a turn that has told any stream fails to commit | Every object would have to report its chunks, where now only those beside a facet or an entrypoint do |
| Break off all of the process's request bodies at a loss | The node can't tell whose a body is, so healthy objects' uploads would fail |
| Copy only streams that JavaScript fills | The readable end of a `FixedLengthStream`, or a branch of one, looks like a request's body |

**A wrong guess.** A `put` whose arguments are refused must leave its stream unread. We thought that the refusal would show within one microtask, and it didn't always. So the copy starts after a timer of 0 ms.

**Cost.** An object passed 90 MiB from a request to R2 in 0.52 to 0.72 s, and in 0.82 to 0.85 s before, on a shared and noisy machine. Stateless processes copy no more than they did.

**Tests.** In `objects::undone`, the two with `busy_process` in their names, and `a_stream_that_an_object_puts_behaves_as_if_it_were_not_copied`.
