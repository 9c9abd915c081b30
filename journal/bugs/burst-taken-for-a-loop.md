# A burst of calls was killed as one loop

**Found by** a model tester of the services (`object-burst-taken-for-loop`).

**How it showed.** With a limit of 1,000 ms, 40 calls of 100 ms that arrived together ended their process.

**Cause.** The watchdog knew that the event loop had turned only from an answer, to a request or to its probe. workerd's queue is first in, first out, and an answer takes several steps. So
all queued calls run before any answer is written. The rule for loops that yield also counted objects, and not the calls that they had.

**Fix.** A trace showed that workerd polls after every slow turn, however much is queued. The capture library already stands in for that call, so it counts the polls in the ring's header, and
the watchdog reads them as turns. Calls in flight count as sharers of the limit.

**Test.** `each_call_of_a_burst_has_a_limit_on_processor_time_of_its_own`.

**What we rejected.** Multiplying the limit for a silent process by its calls. A real loop with 1,000 calls behind it would then hang its objects for hours.

**Cost.** A loop that yields lasts longer while calls wait on its object.

**Not covered.** The node doesn't see native calls in time, so one request that makes a burst of them is still killed. They are made only when requests run with their objects, which is off.
