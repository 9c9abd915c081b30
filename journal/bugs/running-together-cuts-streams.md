# Running together saved cut streams as whole, and cut other requests

**Found by.** Two model testers, one of clients' calls and one with a record of requests under faults. The lost first request was seen by the short audit.

**How it showed.** All with default settings, and none with `--together-percent 0`:

- A handler piped one object's answer into another. A deploy or drain reset the source, the reader saw a clean end, and 20 rows replaced 60 confirmed ones, with 200.
- With no fault, an object that passed 32 MiB, or any object on a crowded node, was taken for idle and reset under its open streams and `RpcTarget`s. That too saved a short copy.
- Such cuts had no `.retryable`, and a deploy gave them no grace.
- One object in a slow `blockConcurrencyWhile` got its process killed in a deploy or drain. Other users' requests got 502, and their `waitUntil` work never ran.
- A stateless path's first request ran beside the objects, and was lost if their node died. An altered sort file gave 502 and not a retryable error.

**Cause.** A native call is counted only until its first result, so its streams and stubs are invisible to the node. workerd's in-process pipe reads as ended when its writer is dropped. And a handler in the objects' process ends with that process.

**Fix.** The mechanism exists only for speed, so it was turned off, and then deleted: every request runs in a stateless process. That also takes back a breaking change, since handlers no longer share globals with objects. See [the decision](../running-together.md#turned-off).

**Test.** `objects::callers::a_stream_that_a_deploy_cuts_is_an_error_to_its_reader`, and `a_handler_that_loops_resets_no_object`. The audit and the fault tests now run the default. The layout `whole_but_apart` went, since it is what every other fault test now runs.

**Cost.** 1.8 times the CPU for a request, 1.8 times the memory, and twice the time for a write through two objects. The decision has the runs.

**Wrong guesses and what is left.** We first meant to mend the finds one by one. Counting streams would need a wrapper round every value that a native call returns, which is what relaying already is, and nothing can save a handler from its process's death. Earlier fixes had narrowed the lost first request to a window of 0.1 s, twice, without closing it. At first the code stayed behind a hidden switch, with the bug as an expected failure. It was then deleted, since nobody could mend it and every fix to the gate or the hand-over had to allow for it.
