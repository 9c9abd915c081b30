# Mail was accepted though its only forward had failed, if the error was merely logged

This fix has been [replaced](forwards-decide-the-answer.md), with its tests.

**Found by** a model tester of connectors. 0.4.0 has it too.

**How it showed.** A handler began `forward().catch(report)`, or gave `Promise.allSettled` of a forward to `waitUntil`, and then did 300 ms of other work. The relay refused meanwhile. The mail server was told 250, and no copy was left.

**Cause.** An error that is caught before the handler returns was taken for one that the handler had awaited and dealt with. [The last fix](mail-accepted-before-its-work.md) knew that, but the manual promised otherwise.

**Fix.** When a forward fails, the glue reads V8's async stack trace to see whether the handler is waiting for it (`glue/mail/awaiters.js`). If it never is, the message gets 451, unless another forward has worked since it began.
Each taker of the forward's promise gets a chain of its own, so a late `await` counts too. So does a handler that returns in the very turn in which the error is given out.
An async helper that has caught an error leaves no trail. So one that the handler is not yet awaiting gets its error only once it is, or after 2 s.

| Option | Verdict |
| --- | --- |
| Trace in JavaScript which promises derive from the forward | `Promise.allSettled` and async functions lose the trail |
| Count any `then` or `catch` as not awaiting | `await forward().catch(store)` would get its mail again for days |
| Hold the error until the handler returns | One that awaits it would never return |
| Hold it for a while, and take a handler that has not returned by then to be waiting | Built first, and replaced |
| Give 451 only if nothing has read the message | A handler may read it and keep no copy |
| See every `await` through a getter on `Promise.prototype.constructor` | Only weighed. The program would see it |
| **Ask V8, and take a doubt for not awaiting** | Built |

**What the hold broke.** Its first form held the error for 5 s, and counted it whatever else had worked. A model tester of that fix wrote `Promise.any` of two forwards, and a forward with a timeout of 3 s and a second choice.
Both got 451 at every try, and sent a copy each time. We had forgotten that a handler can wait for a forward and for something else at once.
The holds also added up, so a list with 61 dead addresses ran out of time. With one hold of 2 s for each message, two faults were left.
A handler that ran for longer still lost its mail. And one that set a flag in `catch` looked at it too soon, so it never tried its second choice.

A model tester also showed that any forward which worked hid a failed one, as an archive's copy hid the inbox's. One that has ended before the failed one begins no longer counts: `an_earlier_forward_hides_no_failed_one`.

`Promise.any` of two forwards also got 451, with a copy at each try, if the good one came first. The other then failed after the handler's return. A forward that the handler had been waiting for is now excused by the one that won.

**What the trace broke.** A model tester read of two handlers that now got 451. One awaits `Promise.all` of two forwards that both fail, where the second finds no trail. It is now excused by the first.
The other lends `forward` to an object, as the Agents SDK does. No trail leads through an RPC, so such a call keeps the hold of 2 s, and with it the loss if the object only logs the error and runs for longer.

**Still open.** A later forward still hides a failed one. `forward(inbox).catch(log)` with a later forward to an archive makes the same calls as a flag with a second choice. The expected failure is `a_later_forward_hides_no_failed_one`.

**Cost.** V8 loses the trail at a program's own callback, at `Array.fromAsync`, and at a promise that has two takers, even the handler's own. A handler that waits in such a way, does more I/O after the error, and neither forwards elsewhere nor rejects, gets 451 where 0.4.0 gave 250.
So does one that only sets a flag and then stores the message, and one whose `Promise.any` is won by something that is no forward. From outside, these look like a handler that logs the error and goes on. We chose the repeat over the loss, since the sender is told in the end.
`a_handler_that_awaits_a_forward_through_callbacks_may_forgive_it` is expected to fail.

**Tests.** `a_slow_handler_that_only_logs_a_failed_forward_is_given_the_mail_again`, `a_handler_that_only_flags_a_failed_forward_hears_of_it_in_time`, `a_handler_that_awaits_a_failed_forward_may_forgive_it`,
and five handlers in `mail_is_accepted_only_once_its_later_work_has_ended_with_no_forward_lost`.
