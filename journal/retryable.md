# A marked method is sent again by its caller's glue

`retryable()` was accepted and did nothing, so a method that Cloudflare would repeat failed when its node was lost. Our stubs don't use workerd's own retries, and workerd doesn't say what is marked.

| Where to retry | Verdict |
| --- | --- |
| In the caller's node, which has the call's first frames | The program would see nothing of it. But the node would have to decode payloads to find streams and stubs, keep every call's frames to its end, and renumber what was pipelined |
| In the glue, by a list of marked names that is saved with the version | A new stored field, and a caller's list is stale after the very deploy that cut its call |
| In the glue, with a header on the retry that the object checks | An owner of 0.5 ignores the header, and would run an unmarked `fetch` twice during a roll |
| **In the glue, which first asks the object** | Built. An owner that doesn't know the question gives an error, and that means no retry |

**What it costs.** The arguments must be copied before the program changes them, and the RPC's promise must be wrapped. A function that marks nothing and calls only its own classes does neither. We have not timed the others.

**How it could break "at most once".** A retry needs the object's own yes, from the code that runs after the failure. At first that was all, and a second deploy that removed the mark between the answer and the retry would have let the unmarked method run.
So the retry now carries the condition too: an RPC goes through a method of the glue's, and a `fetch` has a header, which the object takes off. Both look at the mark in the turn that runs the method.
An owner of 0.5 ignores that header. It would have to get the object, and the mark be removed, both between the answer and the retry.

**A caller's own timeout.** A model tester of deploys found that `AbortSignal.timeout(300)` ended a `fetch` on another function's busy object only after 6 s. workerd's `TimeoutError` is `.retryable`, so the glue asked about the mark. The signal now ends the call at any point.
The gate, the fence and the order of first attempts are untouched: a retry is an ordinary call.

**Beyond Cloudflare's page.** It retries no error that comes after the request has reached the object. Moves are far more common here, and a marked method is safe to repeat, so a reset by a move or a deploy is retried too.

**Left.** An unmarked call on another function's class, when its node dies, fails only once the heir has answered the question. In 0.5 it failed at once. Asking ahead would cure that, but would log an exception in each class that can't answer.
The question is an RPC, so a class that doesn't extend `DurableObject` can't answer. A retry that is given up at its deadline is not cancelled.
Telling whether a `Request`'s body is in memory takes the length from a stream that the program made, so only a function that has marks does that.

**A mark that is new.** The retry asks the code that runs now, and not the code that had the first attempt, so a deploy that adds a mark can repeat a call which unmarked code began (`a_mark_that_a_deploy_adds…`). We found no cheap cure.
A first attempt that carries the condition must be sent again when the object says no, which breaks the stub's order. An object that says "marked" as it starts can't when its node dies first, which is the usual case for a retry. What is left is to store each version's marks, and have the node name the versions that may have run.
A later look added one more way, and rejected it: to retry nothing across a deploy. That gives up the retry in every deploy for the sake of the one that adds a mark, and when a node dies the caller still can't tell which version ran.

**Tests.** `only_a_marked_call_is_sent_again_when_its_node_dies`, `only_a_marked_call_of_another_function_is_sent_again_when_a_deploy_cuts_it`.
