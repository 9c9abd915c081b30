# Placing objects in processes by what they use

## The problem

A function's objects shared one process until it had 1,000, whatever they kept there. Three things came of that.

- 300 rooms of 1 MB filled one heap of 128 MB, were all reset, and were put together again, for ever.
- Small objects waited behind a neighbour's long query while other cores idled.
- In [one event](one-event.md), three waiting rooms and the blocks shared a process. A socket takes 62 KB there, so at about 39,000 sockets it passed its limit of 2.4 GB, and closed them all.

The main job must gain no processes from this. [A second process for a busy shop](busy-processes.md) made its writes slower, since a cart and its seat map then no longer share a put.

## How it could break a promise

| Promise | The danger | Why it holds |
| --- | --- | --- |
| The gate, the fence, one process, at most once | A new way out of a process | There is none. Every move is the optional hand-over that growth and eviction use |
| No work is cut | A move for a neighbour's sake cuts a timer, a stream or a plain socket | That hand-over is called off for any of them. A *trial* was not used: it has a deadline, and would kill a process for the very query that it is moving |
| Hibernatable sockets stay open | The optional hand-over had never listed any | It takes the same steps after its revocation as a forced one. The simulation now gives it guests. The few sockets that [close at any move](../docs/websockets.md#what-closes-at-any-move) close here too |
| The ring is tenant input | A process lies about its heap or its turns | It can only spread its own function over 32 processes of each kind, within its tenant's room |
| A commit is whole | A record of a long turn is taken for the start of one | It is handled apart from the edits |
| Tenants' shares | Heaps take the budget from others | A process for time needs half of the budget free. One for heap needs room for a whole heap in its tenant's share |
| A process doesn't crash for being watched | A signal meets workerd in any state | The handler reads one word of workerd's and follows no pointer. V8 is asked only from the function's own JavaScript |

## What is measured, and how

| The heap | Verdict |
| --- | --- |
| The process's resident memory | It never shrinks, and 1,000 carts have 300 MB outside the heap |
| The live size after each collection | V8's function that adds such a callback has been inlined, so there is no symbol to call |
| Force a collection before deciding | It would have to run inside `mprotect`, inside V8's own resizing of a buffer |
| **V8's statistics, at each new instance and each check** | They include garbage. So the marks are high, and only growth moves anything |

| Whose turn is long | Verdict |
| --- | --- |
| The oldest call in flight | Long polls are older, and alarms are no calls |
| SQLite's trace of statements | It misses JavaScript |
| The glue times each call | An RPC has no glue, and would pay for it |
| `IoContext::current()` in a signal's handler | It follows three pointers, which may be half changed |
| **A timer on CPU time, and the thread-local word itself** | 50 signals for each second of computing, and none in an idle process. The sandbox now allows `setitimer` |

A pause of the garbage collector is put down to whoever is running. That is one reason why it takes three long turns.

## The rules

docs/internals/objects.md has the table. These were weighed on paper, and not built.

| Option | Why not |
| --- | --- |
| Four heaps in every process for objects | V8 collects later in a larger heap, so every shop would grow. It only moves the limit |
| Learn a weight for each class, and seat by that | With garbage in every reading, one busy seat map would make carts look heavy. And a cold burst is seated before there is any reading |
| After a crash, halve the function's objects for each process | One object's leak would give a shop 32 processes. Only those that were in use are split, four ways |
| Move a crowd's neighbours, and leave the room | They may be thousands of carts, at over a millisecond each |

A burst needs no weights, because a busy process is given its calls in batches. Objects whose calls still wait in the node have no instance, so they leave at no cost when the heap passes half.

A room is moved at 1,000 sockets, since an abort takes 0.2 ms for each. One that comes from another node shows its crowd only once it has been restored. It is then seated again before anything joins it, at the price of a second restore.

A heavy object's own calls are what keep it from leaving. So its hand-over waits for them for as long as long turns go on, up to 4 s.

## Measured

| | Before | Now |
| --- | --- | --- |
| 300 rooms of 1 MB, each read every 2 s, on three nodes | Never settled | No failed call and no restart in the last 20 s of a minute |
| One event, with 100,000 people | 47,043 sockets closed, and write p99 3.9 s | 112, and 41 ms. [The table](one-event.md#at-the-default-size) |

Rooms too small for a process of their own were tried once, on 3 cores of a busy machine: 40,000 people joined 80 rooms on one node. At 1.8 GB, 29 objects left with 10,998 sockets. None closed, and the process grew no more.
But 496 requests timed out in that run, which is 2.5 s of them. We suppose that was the aborts, since a quarter of the rooms leave at once. To send them off in turn was not tried.

The main job must not notice. Three nodes of 4 cores ran it for 70 s at 4,500 requests a second, once in each shape, in a build that logged every long turn and each new peak of a heap.

| | The fullest heap | Long turns | Objects moved |
| --- | --- | --- | --- |
| 300 shops | 24% | 0 | 0 |
| One hot shop, with 1,000 carts a process | 26% | 0 | 0 |

So no rule came near to acting. What the timer and the weighing cost was not measured apart.

## Wrong guesses, and what a model tester found

- We took the rooms' crash for a full heap, since the error says "isolate". It was the process's own limit, and sockets lie mostly outside the heap. So a process is also filled at half of that limit.
- The hand-over's wait was first the length of a turn for each call in flight. Long polls are calls too, so a room with 30 was held for 4 s at each try, and never moved.
- Only heavy objects were spared for work that can't be seen. At old compatibility dates, and in facets, a neighbour's growth silently cut outbound sockets and streams.
- A socket that a handler relays closes at any move, and so at these. The owner doesn't know that it is relayed. That is left as it is, and the manual says so.

## What is left

- **A process that is full of short calls still gets new objects,** since its backlog is guessed at 250 µs a call. On borrowed machines a call took 0.7 to 1 ms, and one such process set a region's slowest 1%. It [now goes by its measured load](uneven-machines.md#a-hot-shops-process) too.
- **An object's first long turns stall the objects that already run beside it.** They can't leave, since that needs their process's thread. `a_small_objects_long_transaction_stalls_no_other_object` is still expected to fail.
- A cache in a module's variable that takes half of the heap looks like objects' memory. Its function then gets a process for each new object, up to 32.
- Turns under 100 ms move nothing, however many there are.
- A facet's turns are put down to nobody.
- Heaps don't move objects to other nodes, until the node's memory budget does.
