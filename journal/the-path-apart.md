# Shortening the path that stays apart

## The problem

A hot function's handlers and objects run in different processes, on several nodes. An on-sale request then costs about 1.9 ms of CPU, against
0.6 ms in one stock workerd and 1.1 ms in two that are joined directly. A third of its calls are `fetch`, and each of those opened a connection.
A quiet function pays for that too, since a new object's first call is relayed.

A `fetch` with a body, dumped between two stock workerds, is nearly 30 messages in three round trips, after the connection is made. Only the first
round trip carries anything that the program sees.

## A plain fetch on the lasting connection

| Option | What stays native | Why not |
| --- | --- | --- |
| Pack both ends in JavaScript: an RPC to a hidden method, which calls `fetch` | Neither the `Request` nor the `Response` | Classes without RPC and 0.2.1's objects refuse it, and a call that is sent again has lost its place in the order. `wrangler tail` shows an RPC. A streamed response needs a second call, and a move can come between the two |
| Kept-alive HTTP to the node, which speaks Cap'n Proto onward | Both, nearly | The node must implement byte streams whole, with their shortcuts. HTTP adds headers, and has no exceptions |
| An object in the caller's process that keeps one connection | Both | Saves the connection alone, and adds a hop |
| **Pack the caller's end only. Its node makes the real `fetch`** | All that the owner and the object see | Chosen |

Only the last was built. An earlier prototype of the first saved 10–18% of the on-sale's CPU, which is about the most that this can.

Nothing changed between nodes, so a roll, a move's grace, the gate and the order of calls needed no new rule. The node sees the response's length
before its body, which JavaScript can't, and so knows whether it can be packed. If not, the caller repeats its `fetch` natively with a ticket,
and the node joins that to the one that is running by changing three ids. So streams, encodings, redirects and exceptions are still workerd's own.

The price is that the object's process still does all of a `fetch`'s round trips, and that a streamed response costs a local one more.

One development build of 2491f12's code with packing on and off, by a switch that was not kept, side by side on a machine that builds kept at a load of 60–100.
Only CPU means anything there: most of the on-sale's runs shed requests, on both sides. Cells are pairs, in order.

| CPU µs a request | Off | On | Change |
| --- | --- | --- | --- |
| `on-sale --rate 1200 --seconds 10 --short`, apart, on three nodes | 1,745; 1,872; 1,638; 1,715 | 1,679; 1,608; 1,501; 1,584 | −4, −14, −8, −8% |
| `many-tenants --nodes 1 --rate 335 --seconds 10 --short`, together | 1,945; 1,902; 1,841 | 1,841; 1,910; 1,817 | −5, 0, −1% |
| One request at a time, each one `fetch` with a short response, on one node | 2,085; 2,141; 2,123 | 1,908; 1,908; 1,928 | −8, −11, −9% |
| The same with a streamed response | 2,541; 2,448; 2,438 | 3,090; 2,937; 2,742 | **+22, +20, +12%** |
| The same, once packing rests | 2,189; 2,737; 2,458 | 2,211; 2,857; 2,517 | +1, +4, +2% |

I had thought the extra round trip of a streamed response too small to matter, and it costs twice what packing saves. So after a response has been
collected, the next 32 fetches whose URLs start alike are not packed.

Three more on-sale pairs, at a load of 280, were so overloaded that their CPU ranged from 1,800 to 16,800 µs, and say nothing. The peak rate against 0.2.1 was not searched for.

## What the differential suite found

- workerd sends a lone surrogate in a string body as three bytes, and `TextEncoder` as U+FFFD. Such a body is not plain.
- A packed URL arrived as on stock workerd and an unpacked one did not. A debug port's stub parses a URL with other options, which turn `a//b` into
  `a/b` and drop an empty query. 0.2.1 does that to every `fetch` on a stub. We first listed it as a limit of those that aren't plain. But whether a
  plain one is packed depends on timing, and under load one URL arrived both ways. Now the glue sends such a URL in the address, and its node corrects
  the frame. A header would have meant rebuilding the `Request` at both ends, and an owner on 0.2.1 would have shown it to the object.
- The first version of the new cases passed on two nodes of three without packing anything: a new process doesn't use the lasting connection until
  one call on it has come back, and the cases were quicker than that.
- A response that is piped into another stub's request hung, in 0.2.1 too. The suite's case for that had passed only because other cases ran in
  between and so gave its second `fetch` a new connection. On one connection workerd forwards each chunk as a tail call, whose answer names a
  question of the other call, and the switch ends the line. [Piping between calls](piping-between-calls.md) has the cure.

## The node's threads

Side by side on halves of an idle 32-core virtual machine, swapped each round: three nodes of two cores, a release build of 77ddb85, and
`cargo xtask bench on-sale --rate 2200 --seconds 6 --short` and `hello reads hot --seconds 3 --short`. Cells are three pairs, in order.

| Change from the build beside it | On-sale CPU | On-sale write p99, ms | `hello` a second | Warm reads a second | Writes a second to one object |
| --- | --- | --- | --- | --- | --- |
| One tokio worker (`TOKIO_WORKER_THREADS=1`) | −3, +1, −4% | 33→38, 32→63, 40→71 | **−11, −22, −22%** | −2, +7, −3% | −10, +6, +1% |
| Thin LTO | −6, −4, −1% | 53→32, 168→162, 38→35 | −7, +3, +4% | −1, +2, +4% | −9, −3, −5% |

**One worker lost.** It is the bound on what not passing a request between threads can give, since it passes none: about 2% of the on-sale's CPU, for a
worse tail and a fifth of `hello`. I had expected 5–10%. A loop for each core would keep the throughput, but a request meets four connections that
every loop shares, so it would cross threads all the same. It was not built.

Parking spare workers in tokio's `on_thread_park` hook until the first is full was rejected on reading the scheduler: a worker that blocks there can count as
searching, and then no other is woken for new work.

**Thin LTO was kept** (3a47783). Built at the same time, it took 239 s against 236. The gain is at the edge of what these runs can show. The hot object's rate was lower
in all three pairs, at a CPU cost within 3% in each; one workerd thread limits that measure, and I have no explanation.

## What is left in the node

`perf` on the three nodes of a development build at 1,500 requests a second, before plain fetches, is as flat as ever: the kernel has 23%, and the largest
symbols are `memmove` at 2.7% and the allocator at 2.4%. No change there can give more than a percent or two of a request. Not tried:

- The owner's "accepted" is a write and a wake-up of its own for each remote call. It could travel with the answer unless another call waits behind it.
- The owner's node could acknowledge a short response's body itself, which would save a round trip between nodes for each plain `fetch`.

## One queue for a request's tasks (5156e69)

On 30 machines a node's own process took 1.25 ms a request and woke 5,100 times a second, for 500 requests. tokio wakes a second thread whenever two tasks are
ready, about twice for each request, and the work then goes on in a cold core. One thread for everything would waste a large machine. So the tasks on a request's path share one
queue, which gets a further runner only when its head has waited 0.4 ms.

Three clusters ran side by side on a virtual machine with 32 cores, from one release build with switches (b9a8286). Cells are three rounds of
`many-tenants --nodes 2 --rate 1000 --short --seconds 10`, where half the requests are forwarded.

| CPU µs a request | In the node | In all |
| --- | --- | --- |
| As it is | 641; 696; 653 | 1,869; 1,842; 1,722 |
| Without the one queue | 692; 721; 659 | 1,980; 1,851; 1,697 |
| With all of `request.cf` forwarded (before cb5b079) | 676; 706; 666 | 1,965; 1,848; 1,712 |

So the queue saves the node 1–7%, and the short envelope 1–5%. Neither shows in the total. The envelope also brings a forwarded request under one packet of 1,500 bytes, which loopback can't price.
Choosing a stateless shape at constant cost (96b4d13) was not timed by itself. Putting the callers' tasks in the queue too gave nothing that these runs could see, and was left out.

We blamed the queue for a fall of a third in warm reads, wrongly: that was [the time before a split](a-spikes-first-seconds.md).

In a profile of a node in this shape the kernel has a third, most of it sleeping and waking. A trace showed about one write each way for a forwarded read, and a second for a request's body.
The watchdog's system calls are about 1%.

## Waking for room to write

A Unix socket reports room to write each time its peer reads, and tokio always listens for that. 69368c3 has a socket that listens only once it has been full. With 30 shops and
150 requests a second, side by side on a busy machine, the node slept 8.8 times a request in place of 10.8, and took 660; 664; 694 µs against 714; 716; 684. That is about 2% of a request,
for a second kind of socket on a call that tokio has deprecated, so it was left out.

In the tests' profile, `perf` put 22% of such a node in the kernel, half of that in sleeping and waking, and no function of its own above 1%.

## Shorter collections

Two ways were built, and neither was kept. Cells are three rounds of `on-sale --rate 3300 --short --seconds 22` on 1f44d41, with three clusters side by side.

| | CPU µs a request | Write p99, ms |
| --- | --- | --- |
| As it was | 1,450; 1,455; 1,460 | 2,163; 541; 283 |
| A full collection after 600 stubs, and twice a second among objects | 1,531; 1,498; 1,479 | 397; 393; 1,180 |
| A semi-space of 2 MB, and one thread for the collector | 1,566; 1,577; 1,464 | 1,311; 406; 614 |

Both cost more CPU in every round. Every window here still held the end of a bad cold start, so **the tails settle nothing**. That needs runs of 90 s, one at a time.
