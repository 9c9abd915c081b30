# A crowd whose work was in `waitUntil` was never shed

**Found by** a model tester of overload.

**How it showed.** A handler answered 200, and called three objects in `waitUntil`. With 200 clients its process was killed for memory, and about half of those calls never arrived.

**Cause.** The door counts a request only until its answer, so nothing bounded the work behind the answers.

**Fix.** The node counts each process's calls that wait for an object or a service, and judges from their pace how many 5 s would serve. While a process that uses `waitUntil` has more,
and 32 requests are still at work after their answers, new requests wait. After 4 s they get 503, and have not run. A process that such work has half filled takes no more requests.

**What failed.** We first had requests wait whenever their process had over 1,024 calls yet to start. One request that left 5,000 calls on a slow object then shut the door of its whole function for 8 s, on an idle node.
Hence the count of requests. The number of calls alone also takes a failover for an overload.

**Cost.** A short lock at each call's start and end, which we have not measured. A function that is behind refuses its other paths too, though they take turns.

**Left.** Work that only waits for an outside server, a timer or R2 is not counted.

**Tests.** `a_crowd_whose_work_follows_its_answers_is_kept_at_the_door`, which now also counts every call behind a 200, and `one_request_that_leaves_thousands_of_calls_keeps_nobody_out`.
In the tester's case all 24,405 calls arrived.
