# Mail was accepted before the work that was to keep it

**Found by** a model tester of connectors, in two forms. The third was known from [the first fix](failed-forward-accepted.md).

**How it showed.** The mail server was told 250, and no copy was left, when:

- a forward that was given to `waitUntil` failed while its handler still awaited something else;
- work that was given to the `waitUntil` of `cloudflare:workers` read the message, which never came;
- a forward began after the handler had returned, and failed.

**Cause.** The answer was decided at the handler's return, from the forwards that were under way at that moment. And only `ctx.waitUntil` kept the message.

**Fix.** `glue/mail/errands.js` keeps account of each message's work and forwards. An acceptance waits for that work, up to its 30 s, and for every forward. The imported `waitUntil` finds its message by an `AsyncLocalStorage`.

| Which failed forwards give 451 | Verdict |
| --- | --- |
| All | A handler that catches the error and stores the message would get it again for days |
| Those whose error nobody catches | `waitUntil(forward().catch(console.log))` would lose mail, though the first fix covered it |
| Those, and any that was under way at a call of `waitUntil` | Built first. A model tester showed that unrelated work then failed a handler which had caught the error |
| **Those, and any that fails after the return or at once ends some `waitUntil` work, unless a later forward worked** | Built |

Work that caught the error before the handler returned was taken to have dealt with it, [which lost mail](caught-forward-loses-mail.md).

Failing the message for any error in `waitUntil` work was also left: a broken counter would then repeat every forward.

**Cost.** The answer comes up to 30 s later, and the mail server's connection is held so long.

**Test.** `mail_is_accepted_only_once_its_later_work_has_ended_with_no_forward_lost`.
