# Posting grants

## The problem

A grant was an HTTP request to the object's process, and so was its revocation. That is two events for each cart, or one for every five requests of the on-sale, and a new cart's first call waited for the round trip.

| Option | Verdict |
| --- | --- |
| Put the grant in the first call | Not built. An RPC has no place for it, and it would race with revocations on the other connection |
| Let idle objects leave together, once a second | Not built. It saves only revocations, and only in busy processes |
| **Leave both in the ring's header, where the glue looks before it makes an instance or obeys a request** (32682b6) | 61 µs a request less in objects' processes and 39 in the node, or 4.5%: see [the figures](workerds-share.md#each-change-by-itself) |

## How it could break each promise

| Promise | How it could break | What prevents that |
| --- | --- | --- |
| 4. One process | An instance is made after a posted revocation, and runs user code | workerd opens the database before the constructor runs. The library publishes that and then reads the notices; the node posts and then drains the ring. A fence on each side makes one see the other, and an instance that the node sees is aborted as before |
| | User code takes a revocation away, with a mailbox of its own | The library says how many bytes it has handed over before. If that is not the glue's own count, the glue drops every grant, and fails the next check. No test covers this |
| | A notice passes an order that is still on its way, such as a `Confirm` that would take the next grant back | Nothing is posted while an order is queued or unanswered |
| | A request passes a notice | The glue reads the notices first |
| A granted object is not inert | An alarm's timer made an inert instance just before the grant | The same pair of fences. The node sees the instance, and asks for `Confirm` as before |
| 5. At most once | A cut call that is still in the socket runs under a later grant | A revocation is posted only after 12 s with no call |
| A replaced isolate is noticed before a new object is called | Each grant's request carried that check | A process with no instance, or with 30 ms of CPU since its last check, is still asked |
| Overload | Grants no longer wait for a process that is behind | The same 30 ms, and there is room for only about a dozen notices |
| 1–3, 6, 7 | | Gates, leases and files are as they were. Nothing new is stored or sent between nodes |
