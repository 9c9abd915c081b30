# Acknowledged messages came again when their batch broke a limit

**Found by** a model tester of the storage services, on 2a23c7f.

**How it showed.** A handler charged and acknowledged two messages, and a third passed the CPU limit. Each of the two was charged 8 times, and then went to the dead-letter queue. That is within "at least once", but Cloudflare's manual says that an acknowledged message is not delivered again.

**Cause.** Acknowledgements left the process only with the outcome, and a killed process gives none. After `exceededMemory` there is an outcome, but `Runtimes::queue` dropped it and ran the whole batch again alone.

**Fix.** The glue prints each `ack()` and `retry()` as it is made, and the node reads those lines to their end when a process dies. Only the other messages are run again.

| Also weighed | Why not |
| --- | --- |
| Send each acknowledgement as a request | No request leaves before the code yields, and a loop never does |
| Run such a batch's messages one at a time | Each would still come a second time |

The test of a service-worker script showed a second bug. workerd prints such a script's `console` as a verbose remark of its own, so the node dropped all of it. Those lines are now read, and logged.

**The first form lost messages,** as a model tester of this fix showed. After `message.retry()` and `batch.ackAll()` the glue printed both, and left it to the node to keep the first. But lines are read apart from outcomes,
so the second could be the first word of the next attempt. If that attempt's process then died, the message was deleted. Now a line names its attempt, and no word that workerd ignores is printed.
The test is `a_retried_message_is_not_acknowledged_by_its_earlier_batch`. It failed 3 runs of 3 on the first form, and passed 20 of 20 after. 0.4.0 printed no such lines, and passes it.

**Cost.** A printed line for each `ack()` or `retry()`, which no log shows. Not timed.

**Left.** A batch whose node dies comes again whole, as "at least once" allows.

**Tests.** The three named `a_message_stays_acknowledged_…`.
