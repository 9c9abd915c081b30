# Errors had other words and flags than retry code looks for

**Found by** a model that tried field reports.

| Event | It said | It says |
| --- | --- | --- |
| A deploy or a move cuts a call | `…reset because it moved or its code was updated.` | `Durable Object reset because its code was updated. Or else it moved.`, with `.durableObjectReset` too |
| An object has no owner in time | `Durable Object is unavailable for now.` | `Cannot resolve Durable Object due to transient issue on remote node.` |
| A call breaks the limit on CPU time or memory, in an object or behind a service binding | `Network connection lost.`, retryable, so each retry killed the process again | Cloudflare's sentence for that limit, and not retryable |
| A D1 query meets a failover or a move | `no answer came in time…`, or `D1 DB reset because…` | The same, after `Network connection lost.` |
| D1 has too many queries | `too many requests are waiting` | The same, after `D1 DB is overloaded. Too many requests queued.` |

**Cause.** We chose words that are true of our system, and took the flags for the interface. But D1's errors have no flags, and an object's lose theirs when they are wrapped or saved. So Cloudflare's manual and much public code match on text.

**Fix.** Cloudflare's sentence comes first, and ours follows where it says more, so code that matches either finds it. Code that matches the whole message doesn't.
A D1 write that is reset waits up to 2 s to see whether its database has moved, as a read already did. If it hasn't, the query may be the cause, and is not called passing.

**Whose limit.** A process is killed whole, and we can't see which call was running. Blaming every call in flight would take `.retryable` from all that queue up during a loop of 30 s.
So a call that was handed over after the watchdog's unanswered probe, and so never began, stays retryable. One that was already waiting for I/O there is blamed, as is every call beside a loop that yields.

**Tests.** `a_call_that_a_deploy_cuts_has_cloudflares_words_and_flags`, `a_call_that_breaks_the_cpu_limit_is_told_so_and_one_that_waited_behind_it_may_be_retried`, `only_a_write_that_a_drain_or_a_failover_cuts_off_has_the_words_that_retries_look_for`.
