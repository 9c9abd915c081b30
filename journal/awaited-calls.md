# Which calls a hand-over may hold

## The problem

An object's work ends only if its new orders are held. But that work may need a call to an object that is leaving too, or to its own.
We had a rule for each way of leaving. A move let objects' calls through for 4 s, and held D1 and service bindings. A deploy held everything. A release shut KV and queues, and then waited.
[Each of them held something that it was waiting for](bugs/hand-over-holds-what-it-waits-for.md).

## What we built

| Part | Rule |
| --- | --- |
| Awaited | A leaving object that has work is awaited until its cut. So is whoever answers one of its calls, on any node |
| Letting in | A hand-over lets in a call whose caller is due no more than 2 s after its own cut. An object that leaves alone does so after its first 2 s only while a call of its own has been open for 0.2 s |
| Reserving | An object whose call was let in after the first 2 s takes no socket message, and only awaited calls, until that hand-over is done |
| Alarms | A move [waits for long alarms before it holds any call](bugs/alarms-stall-a-move.md), since no caller brings those. A leaving object [starts one more](bugs/hand-over-stops-an-awaited-alarm.md) if its `waitUntil` work lasts |
| Resting | In a move, an object that has finished stays until all of its group rest at once. Only then do they leave, and only then is the group released |

A move and a deploy now run the same `HandOver`, from the first held call. The hold's own grace and probe, the count of unstarted calls and the urgent move's early hold are gone.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
| --- | --- |
| Let every object's calls through | Carts that stay keep a seat map busy, and a lobby keeps bringing orders, so the work never ends |
| Hold the tenant's outside calls on every node | Never deadlocks, but one slow object stalls the whole tenant |
| Carry a mark in the glue's async context, as for loops | Exact about causes, but not about waits. It misses calls made before the hand-over, a call behind a held one on its stub, and a lock that a held call has |
| Mark a call when it is made, by its object | Misses the same three |
| One bit for "awaited" | In a deploy, old carts that nobody calls have 30 s. They would keep a bank busy until its 8 s were over, and their calls would be cut there |
| **Mark objects, with a time, for calls already made too** | Chosen. The earliest hand-over passes all others, so none deadlock |

Marking a whole object marks too much: a lobby that answers one payment has all its held orders let in. Reserving it bounds that to the orders that it already had. [That was not enough](bugs/awaited-calls-overreach.md).

A stateless process can't tell its requests apart. So what objects call through service bindings runs in a process of its own, which is marked as an object is.

## What it costs

- A deploy returns only once the old code's promised work has ended, since that work may be called back. That is up to 38 s.
- A function that objects call through a service binding has one more process on each node that has those objects.
- A call from an object counts as promised work, so an object's long poll or busy stream stalls its callee's hand-over for up to 8 s. So may objects that leave each other's answers unread.
- A reserved object stalls its other callers for as long as the hand-over that it called into.

## What is still cut

Each of these is logged. [A longer wait that let some held calls in](bugs/hand-over-holds-a-webhook.md) lost more than it saved.

- Work that needs over 8 s from when its object's calls were first held. Waiting longer would break the 15 s for which a call may stall.
- The same 8 s cover waiting for a hand-over that began over 2 s earlier, and the payments of orders that a lobby had already taken. So with those, work of over about 4 s can run out of time.
- Work that waits for a call which reaches its object from outside, such as a webhook, a queue's consumer or a `fetch` of the tenant's own domain.
- Work that waits for another object's WebSocket message, or for a call that a service binding makes after it has answered.
- Work that waits at a reserved object for a call from outside or a socket message.
- Orders from a leaving object's own endless job, in a move, or in a deploy if their payments make slow calls.

Work that has left a returned stub or stream unused for 0.4 s gets an error if only its callee is leaving.

Before format 4 no node says who is awaited. An owner then lets in the calls from other nodes' objects every 0.5 s: for a move's first 4 s, and later only to an object that itself waits for a call.

## On the main job

2a23c7f and 76602f0, which has the first form of this and the fixes before it, took turns on an idle machine of 32 AMD EPYC cores. Both were plain release builds, and no answer was wrong.
The command was `cargo xtask bench many-tenants --no-peer --rounds 1 --rate 3300 --seconds 20`. The peak, and later commits, were not measured.

| At 3,300 requests a second | 2a23c7f | 76602f0 |
| --- | --- | --- |
| CPU a request, µs | 2,420; 2,226; 2,103 | 2,280; 2,192; 2,165 |
| Of that, in the node | 878; 816; 790 | 856; 822; 814 |
| Write p50, ms | 13.6; 11.3; 9.9 | 11.4; 10.5; 10.6 |
| Write p99, ms | 33; 39; 22 | 29; 25; 24 |
