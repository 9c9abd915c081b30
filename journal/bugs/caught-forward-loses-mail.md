# Mail was accepted though its only forward had failed, if the error was merely logged

**Found by** a model tester of connectors. 0.4.0 has it too.

**How it showed.** A handler began `forward().catch(report)`, or gave `Promise.allSettled` of a forward to `waitUntil`, and then did 300 ms of other work. The relay refused meanwhile. The mail server was told 250, and no copy was left.

**Cause.** An error that is caught before the handler returns was taken for one that the handler had awaited and dealt with. [The last fix](mail-accepted-before-its-work.md) knew that, but the manual promised otherwise.

**Fix.** The error is held back until the handler returns, or for 5 s. A handler that returns meanwhile was not waiting for it, so the message gets 451.

| Option | Verdict |
| --- | --- |
| Trace which promises derive from the forward, and whether the handler awaits one | `Promise.allSettled` and async functions lose the trail |
| Count any `then` or `catch` as not awaiting | `await forward().catch(store)` would get its mail again for days |
| Hold the error until the handler returns | One that awaits it would never return |
| **Hold it for a while** | Built |

**Still open.** A handler that runs for over 5 s after the failure, and catches the error without awaiting it. `a_slow_handler_that_only_logs_a_failed_forward`

**Cost.** A handler that does await a failed forward hears of it 5 s later.

**Test.** Three more handlers in `mail_is_accepted_only_once_its_later_work_has_ended_with_no_forward_lost`.
