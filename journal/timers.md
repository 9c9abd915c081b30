# Timers in the product

No run on 100 machines had kept write p99 within 100 ms, and until [one was traced](where-the-time-goes.md) nobody could say why. Those timers were thrown away, for three faults:

- They needed a changed shop, which passed a trace's id from call to call, and a client that asked for each trace.
- Stamps came back with the answer. So an attempt that timed out left none, and those were half of the slowest requests.
- Any client could read them, and they changed three messages between nodes.

The aim was timers that are always on, for under 2% of the CPU, which is about 44 µs a request.

## Getting the times to one place

These were weighed by reasoning. Only the last was built, and the first was the throwaway's.

| Design | Slow requests | Abandoned ones | Changes to messages | Cost |
| --- | --- | --- | --- | --- |
| Stamps return with the answer | Only if every request carries them | Lost | Three | On every request |
| The entry decides at the start, and each node exports its spans | Only by luck | Yes | A flag on each | Needs a collector to join them |
| Each node exports its own slow legs | Without their quick legs, so the network's share is unknown | Yes | The ray on each call | Highest in an overload, and needs a collector |
| **Each node keeps its legs, and the entry asks** | All | Yes | None | About 20 small requests a second, at any load |

Asking also tells what no message could: a node that doesn't answer is named as the place where the time went.

No message changed, because both ends already shared a number. A forwarded request has its ray, and a batch its owner and number. A call has its line, which only had to begin at a random number
on each trunk. That adds about five bytes to each record. A node of 0.5 takes any number, and answers the question with 404, so there is no format to wait for.

## Tying a call to its request

A handler already ran in an async context, for [its logs](stored-logs.md). So the glue reads the ray there, and puts it in the call's address.

An object's RPC has no handler to wrap. A context for it would need the facade that counts loops, on every call. But the node already knows which object made a call, and which calls that object is
running. If there is just one, the new call is part of it. That holds for a cart, and fails for a busy object that calls others, whose calls then count as its own time. We chose that over a guess.

The throwaway also split "queued" from "running" inside workerd. That needs a clock reading in each answer, and the study's table had merged the two anyway.

## The sample

A plain sample of 1% has one trace of the slowest 1% in 10,000 requests, and its cost grows with the load. Here each second gives one trace for each doubling of latency, with a weight.
The typical request is then known from few traces, but it varies little. A tenant whose requests are slow by design, as long polls are, fills the slow strata: the console's "slowest 1%" is then that tenant's.

## The cost: nearer 3% than 2%

The aim was missed. One release build had the timers. In another, each stamp, the sample, the tenants' histogram and the glue's ray were taken out. They ran at the same time on the two halves of a 32-core machine,
and swapped halves after each pair. Each had three nodes of 4 cores and 300 shops, at 3,300 requests a second. Cells are a node's cores, computing and in interrupts, over 25 s.

| Pair | With | Without | More for each request | The host took, in cores a node |
| --- | --- | --- | --- | --- |
| 1 | 3.14 | 3.05 | 2.7% | 0.06, and both sides had write p99 over 1 s |
| 2 | 3.16 | 3.09 | 1.9% | 0.33, and likewise |
| 3 | 2.76 | 2.65 | 3.9% | 0 |
| 4 | 2.80 | 2.72 | 2.2% | 0 |

That is about 65 µs a request. The typical write took 21.8 against 21.0 ms in the third pair, and 21.5 against 20.0 in the fourth. The figure with timers includes the tool's fetching of the traces.

We had reckoned on under 15 µs: 25 readings of the clock, a few allocations, and the questions. **The rest was not found.** Our guess is the glue, which reads a header and tests it for each call, in a process that is cold.
Take out that part alone first. The regular expression can go in any case, if the address marks where the ray ends. The rig is the commit "Measure the timers' cost against a build without them".

That guess was wrong. [Without the ray](cheaper-requests.md#bounds-measured-again), handlers took 0.5 to 0.7% less, or 5 µs. Beside 6313473, workerd's share was within 3% and the node's 6 to 10% higher.
In the node's profile the timers come to about 3.5%: stamps, the trace's questions at both ends, and the tenants' histogram. No part has over 1.1%, and none was changed.

A cluster of old and new nodes, with an old coordinator, was run once with a restart and a pause. Every answer was right, and some time showed as unseen, as the old nodes' should.

## How this could break a promise

| Promise | Risk | Why it holds |
| --- | --- | --- |
| The gate | A trace tells of a write that is not yet saved | It holds phases and times, and no data. Like a diagnostic log, only the operator reads it |
| At most once; the fence; one process | | No decision reads a timer, and a question about a leg runs nothing |
| Tenants apart | A process names another tenant's ray or object | The key has the tenant that the node knows from the socket. A tenant can muddle only its own traces |
| Bounded memory | A request with a million calls, or a chain of them | 64 stamps and 32 calls a leg, 8 deep, and calls count against the 32,768 legs that are kept |
| The simulation replays | The timers read the system's clock | Nothing reads them back |

## What was left out

- Spans go to a collector only with `--otlp-timings`. A busy node makes about 200 a second, and a collector that was set up for logs would have refused them after an upgrade.
- The histograms by tenant and by phase are in a second recorder. The console renders the first every second, and 600 tenants would have added 4,800 lines to that.
- Steps of moves are lines of the log, not a ring in memory. The process whose steps matter most is the one that was killed.

## A whole run as one command

The throwaway's run was nine commands, with a start time that was guessed, and held its machines while a person typed. `leasehold-check fleet` is one. Its machines need to agree on only two things, the start
and the end. A fixed time would waste the slack or lose the run. So the first client tells the start to whoever connects, and a client's closed port says that it has ended. Nothing is ever read from that port.
