# Bounding the work behind answers

## The problem

A handler answers 200 and leaves its calls to `waitUntil`. The door counted a request only until its answer, so a crowd piled up calls until they were refused as overloaded, or their process was killed.
[Five earlier forms](bugs/waituntil-crowd-is-never-shed.md) counted a process's calls in the node, and held all of its visitors. They failed in three ways:

1. They refused the callbacks that confirmed work was waiting for, and visitors who left no calls.
2. They took an outage of the store for a backlog.
3. The node can't count calls that a busy process has yet to send.

## The design

| Question | Answer | Mends |
| --- | --- | --- |
| Who counts? | The glue, as calls are made. Only it knows which request made one, and whether that has been answered | 3 |
| Who waits? | Requests of the same *kind* as those that owe the calls: the same method, path and query, but for numbers and names | 1 |
| When? | While that kind owes more calls than a window. The window grows until the function's work *queues for a process*, and shrinks while that queue is over a second long | 2 |

The third needs a cause as well as a symptom. Work that has lasted 10 s may be in a queue, which fewer requests would shorten, or may be waiting for a bank. The evidence of a queue is
[the delay](the-signal-of-delay.md) of the function's processes on this node and of its services', or a call of theirs that an owner *started* late. In an outage calls start at once or never, so they give none.
The kind's own calls must be as old, or the queue is someone else's.

Work that only waits is bounded by memory alone: past three fifths of the process's limit, no more requests may be at work than have been before. That doesn't protect [the heap](#the-heap).

## Options

These were weighed on paper.

| Option | Why not |
| --- | --- |
| Hold the *answer* until its work has ended | It needs no kinds. But it slows no open crowd, and work may be waiting for what the client does with the answer |
| Refuse in the glue, before the handler | Its count is exact and needs no question. But it could only refuse, or wait inside the process, where waiters use up the tenant's limit and keep callbacks out |
| The count in a header of each answer | A `Response` may have unchangeable headers, and a copy is not the same to workerd |
| Go by the work's age alone, or by its rise | Payments that take 1 to 20 s look like a queue |
| The door's lanes as kinds | `/api/order` and `/api/webhook` share one |
| Another process when memory is short | It moves the refusal to the node's budget, where it meets every kind |
| Report every request's beginning and end | A lost report would leave the node wrong for good. A sample of 64 has no state, and one size |

## What it could break

No invariant: a request that is refused has not run, and nothing is sent twice. The promises at risk are that a burst is served whole, and that stateless functions serve on through an outage.
Both now cost a pause where a kind's unfinished calls outgrow the window, which starts at 128 and grows by half every 250 ms.

The glue attaches a handler to each call of a process that has used `waitUntil`. So a call that fails there, and that the program never looks at, is no unhandled rejection.
We first kept the calls until the answer, and watched only those of requests with work left. That would have kept every result of a long loop in memory.

## What a model tester found in the first form

| Fault | Cause | Change |
| --- | --- | --- |
| 15 to 30% of orders that only waited 5 s got 503, while another function of the tenant computed a report | Any of the tenant's processes was evidence of a queue | Only the function's own, and its services' |
| A crowd over 900 pages such as `/de/men/red-boot` lost 64 to 71% of its calls | Languages and shelves divided the sample until no place had many words, so most pages were of no kind | Many rare kinds that owe calls are joined, and keep the words that each place has |
| A cache of 92 MB, filled by the first requests, was put down to work for good. 55% of 25 requests a second got 503 | From outside the two grow alike | The rule for the heap is gone |

## A cold start

Beside heavy builds, a test's crowd came to owe 1,470 calls, and 26 of its orders were lost. The window's trace showed it growing by half at each step of the objects' cold start, since a call that has not started gives no evidence:
1,470 is six steps. A process that is loading on this node now counts as a queue, so the window stands still. A cold start on another node, and a slow restore, still look like an outage.

## The heap

workerd counts buffers toward the heap, whose limit is a fifth of the process's. So the work of 128 requests that each hold 1 MB is lost long before the process is short. The heap's size can't be read, and garbage alone takes many processes that far. We tried twice to infer it:

| Form | A first wave that holds 1 MB each | 50 of those a second for 40 s | A cache of 92 MB, and timers |
| --- | --- | --- | --- |
| Growth is work's in the proportion that requests were then adding to the most ever at work ("Bound the work that fills a heap, and keep no call's result") | Refused in time, in 20 runs of 20 | 731 served, and none lost | 55% refused, for good |
| The same, lifted once memory stands still while work is replaced ("Hold visitors only for their own function's queue, and see a crowd over many pages") | Refused in time | Work was lost | 159 of the first 400 refused, and then none |

Freed buffers are used again, so memory stands still under live work too. Both forms refuse traffic that 0.5 served, and neither is in the tree.

### A larger heap in place of a guess

Both forms failed because a wrong guess refused requests. So the third makes a wrong guess cheap. A process that has eight answered requests at work, and takes three quarters of its heap's limit, is given no more requests and finishes
what it has. Its successors have four heaps, as Workflows' runs do, and only there does the bound on requests at work apply, again at three quarters. A cache that fitted one heap never comes near that.

The price of a wrong guess is one start, the function's globals, and a limit that is four times as loose until it has no process on that node.
A first burst that holds over a quarter of the heap before the process is next asked is still lost, as is the work of fewer than eight requests.

| Option | Why not |
| --- | --- |
| Four heaps for every process | V8 collects later in a larger heap, and a node has hundreds |
| Replace the process each time, at the same size | The cache of 92 MB would be filled again for ever |
| Read the size | workerd's source shows no way: `node:v8` has a stub, and the limit is checked in C++ alone |

## Calls on KV, D1 and queues

Those bindings are workerd's own, so the glue doesn't see their calls. The node does, but not which request made one. It takes a process's open calls, less one for each unanswered request, and puts them down evenly to the requests at work.
The evidence of a queue is the mean time of the last few that *succeeded*, since these calls are quick unless they have queued. That is not so of R2, AI or an outside server, whose calls still count only through memory.

## Measured

Each is one run of a development build, on four cores of a machine with a load average over 100.

| Crowd | Outcome |
| --- | --- |
| 200 clients for 25 s, each request leaving three calls of 1 ms over 500 objects | 7,894 got 200, and all 23,682 calls arrived. Nobody was refused, since clients that wait for their answers were only slowed. Before, about half of the calls were lost |
| 600 requests of 20 calls on one object, more than may wait for it | No call failed |
| 250 orders of 10 calls, each then waiting for a callback under the same first path segment | No callback was refused, and no call failed |
| The first crowd, over 900 pages | 6,009 got 200, and all 18,027 calls arrived |

All of these had one node. An outage of the store, and calls that wait for 25 s, have been run only against the rules, in `rules/tests.rs`. What the questions cost has not been measured.

## What is left

- A queue elsewhere in the same function or its services still counts against calls that only wait. One behind another function's object, which calls further objects, doesn't count at all.
- A first burst gets in before its cost is known: as many requests as the door admits at once. It is lost only if its calls take over 15 s of one process.
- A callback of the very same kind as the crowd, as with one `POST /graphql`, waits with it. So does one that itself leaves more calls than the window.
- Service-worker scripts, and handlers other than the default `fetch`, report nothing. A service that answers at once and has its own `waitUntil` holds none of its caller's visitors.
- Calls to R2 and outside servers count only through memory.
- An RPC on a service counts until its request's work ends, since the glue doesn't see its result.
