# Errors had other words and flags than retry code looks for

**Found by** a model that tried field reports.

| Event | It said | It says |
| --- | --- | --- |
| A D1 query meets a failover or a move | `no answer came in time…`, or `D1 DB reset because…` | The same, after `Network connection lost.` |
| D1 has too many queries | `too many requests are waiting` | The same, after `D1 DB is overloaded. Too many requests queued.` |

**Cause.** We chose words that are true of our system, and took the flags for the interface. But D1's errors have no flags, and an object's lose theirs when they are wrapped or saved. So Cloudflare's manual and much public code match on text.

**Fix.** Cloudflare's sentence comes first, and ours follows where it says more, so code that matches either finds it. Code that matches the whole message doesn't.
A D1 write that is reset waits up to 2 s to see whether its database has moved, as a read already did. If it hasn't, the query may be the cause, and is not called passing.

**Test.** `only_a_write_that_a_drain_or_a_failover_cuts_off_has_the_words_that_retries_look_for`.
