# Mail was still accepted after two kinds of failed forward

**Found by** model testers of [the last fix](caught-forward-loses-mail.md), and listed as known since.

**How it showed.** The mail server was told 250 though a forward had failed, if another forward worked after that one began, or if an object called `forward` by RPC and only logged the error.

**Cause.** Three fixes tried to learn whether the handler had *dealt with* the error: by timing, then by V8's async stack traces. A handler that logs an error and one that stores the message make the same calls, so no such rule can be right.
Awaiting proves nothing either: `try { await forward() } catch (error) { console.log(error) }` was accepted, and left no copy.

**Fix.** The answer follows only from what the relay said, and in which order. [The manual](../../docs/email.md#receiving) has the table. A message with a failed forward gets 250 only if the same address took it later,
or if that address can never take it and the relay took a copy that was sent after the handler was told so.
The stack traces, the promise subclass, the hold of 2 s with its poll, and the watch on unhandled rejections are deleted: 268 lines of glue became 95.

| Rule | Verdict |
| --- | --- |
| Any failed forward gives 451 | Never loses. But the example under "Error handling" in Cloudflare's page on the `email` handler catches the error and forwards to an admin, who would get a copy at every try for days. So would the live members of a list with one dead one |
| Any forward that begins after the failure makes up for it | With the inbox's server busy, an archive's copy hides that the inbox got none, though a retry would have delivered it |
| Every refusal for good gives 550 | A relay that is set up wrongly says 554 to everything. All mail would bounce, where 451 gives the operator days |
| **451, unless a retry can't help and would repeat a copy** | Built |

**Cost.** A handler that catches the error and stores the message, or ignores it, now gets the message again until the forward works or the mail server gives up. 0.5 accepted it if the handler had awaited the error.
`Promise.any` of a live and a dead address delivers, and also bounces. Cloudflare's page doesn't say what the sender is told after a caught error, and we can't try it.

**Tests.** `a_forward_that_works_hides_no_failed_one`, `no_way_of_catching_its_error_hides_a_failed_forward`, `a_second_try_or_a_second_choice_for_a_dead_address_makes_up_for_a_failed_forward`.
