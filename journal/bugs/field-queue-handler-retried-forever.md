# A consumer whose handler is a field could be retried for ever

**Found by** a model tester of the storage services, on 2a23c7f.

**How it showed.** A class had `queue = async (batch) => …` beside `traceId = crypto.randomUUID()`. A batch that threw came again every second, with no attempt used.

**Cause.** To find such handlers, the check constructed the class at the top level, where random values are forbidden. It took a throw for "no handlers", and a failure with no handler uses no attempt.

**Fix.** The check constructs the class in a request, and the node serves none of that process's sockets. Taking a throw for "every handler" is worse: a Worker that has none would then drop its messages.

**A wrong guess.** We had thought that a check's process already reached nothing. The test showed its constructor's write in KV.

**Left.** A version that was uploaded earlier keeps the handlers that were found then, until it is uploaded again.

**Test.** `a_handler_may_be_a_field_beside_one_that_needs_a_request`.
