# Mail was accepted though its only forward had failed, if the error was merely logged

**Found by** a model tester of connectors. 0.4.0 has it too.

**How it showed.** A handler began `forward().catch(report)`, or gave `Promise.allSettled` of a forward to `waitUntil`, and then did 300 ms of other work. The relay refused meanwhile. The mail server was told 250, and no copy was left.

**Cause.** An error that is caught before the handler returns was taken for one that the handler had awaited and dealt with. [The last fix](mail-accepted-before-its-work.md) knew that, but the manual promised otherwise.

**Fix.** The error is held back until the handler returns, or for 2 s. A handler that returns meanwhile was not waiting for it, so the message gets 451, unless another forward worked.

| Option | Verdict |
| --- | --- |
| Trace which promises derive from the forward, and whether the handler awaits one | `Promise.allSettled` and async functions lose the trail |
| Count any `then` or `catch` as not awaiting | `await forward().catch(store)` would get its mail again for days |
| Hold the error until the handler returns | One that awaits it would never return |
| **Hold it for a while** | Built |

**What it broke.** The first form held the error for 5 s, and counted it whatever else had worked. A model tester of that fix wrote `Promise.any` of two forwards, and a forward with a timeout of 3 s and a second choice.
Both got 451 at every try, and sent a copy each time. We had forgotten that a handler can wait for a forward and for something else at once.
The holds also added up, so a list with 61 dead addresses ran out of time. There is now one for each message.
A handler that only sets a flag in `catch`, and looks at it within the 2 s, still gets 451 where it used to try its second choice. We kept that: its sender is told in the end, and the old bug told nobody.

**Still open.** A handler that runs for over 2 s after the failure, and catches the error without awaiting it. `a_slow_handler_that_only_logs_a_failed_forward`

**Cost.** A handler that does await a failed forward hears of it 2 s later. One that gives up sooner, and forwards nowhere else, gets the message again.

**Test.** Five more handlers in `mail_is_accepted_only_once_its_later_work_has_ended_with_no_forward_lost`.
