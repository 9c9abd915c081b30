# Broadcasts

## The problem

A waiting room tells everybody the same thing. With 6313473 on three nodes of 3 cores, the last of 30,000 sockets heard a frame of 100 B after 1.7 to 2.6 s. A bare loop of writes takes 13.6 µs a socket, or 45 ms over those cores.

| A frame's 236 µs | For |
| --- | --- |
| 42 in the object | workerd's queue, pump and Cap'n Proto call for each socket, and that call's answer. This is one thread, so it alone takes 1.3 s, and nothing leaves until the loop has nearly ended |
| 80 in nodes | A gate, a task and a record at the owner, the same at the entry, the answers, and a copy from the handler to the client |
| 62 in the handler's process | Turning a call back into a frame |
| 51 in annexes | Three descriptors for each socket, against a limit of 20,000 |

A socket took 230 KB. One frame of 50 KB to 10,000 sockets was 500 MB in the object's process, which was reset. Through a deploy, 30,000 sockets waited 14 s.

## The roofline

Counted before the code, for 30,000 sockets.

| Step | Least | Why |
| --- | --- | --- |
| The user's loop | 10 ms | `getWebSockets()` and a call of about 0.3 µs for each socket, on one thread |
| The put | 6 to 12 ms | The gate |
| The owner | 3 ms | A lookup for each socket |
| The entries | 45 to 60 ms | The kernel's write, and a task's turn, over 9 cores |

That is about 80 ms, and no design gets there while workerd does anything for each socket, at either end.

## How it could break a promise

Written before the code.

| Invariant or promise | How it could break | What prevents that |
| --- | --- | --- |
| 1. The gate | A batch leaves before the write that it tells of, or though `ctx.abort()` undid that | It is an ordinary frame on a socket of the object's, behind workerd's output gate and the guests' gate. It is sent later than each of its messages was, so it waits for no less |
| 2, 3. The fence; stale output | A deposed owner spreads a batch | Only what has passed the gate is spread |
| 4. One process | A feed reaches a later stay, which numbers its seats afresh | Its call must be expected by the stay that made it. Seats are never used twice in a stay |
| 5. At most once | A batch is sent again | None is. Batches are numbered, and a gap closes the sockets |
| Order | A socket's own frame, its Close or an automatic response overtakes a batch, or the other way round | Markers, and the order of reading: see below |
| No lost frame | The feed breaks and the sockets stay open | The glue's count of batches is compared with the node's whenever a feed ends |
| | An object moves with a batch on its way | The list waits for that count, and each socket's number on it includes gathered messages |
| | The glue sends to a socket that the owner has yet to seat | Its messages wait at the owner. A seat that is forgotten can't be taken later |
| | The handler's process was given a greeting before the client was handed over | The entry keeps all that it has given, and starts again |
| | A socket hears broadcasts before it has joined its new process, and that process then writes what it had queued | Anything that workerd has queued makes later messages marked. From the call until its answer, gathered messages wait |
| | Its entry asks again, after it has been sent some | A seat that has had a message can't be taken twice, and the object's next list leaves it out |
| The user's code | A handler that filters messages is bypassed | Only the very socket that came from the stub, never accepted, has a ticket. A copied header is removed |
| | The object sees its feed | It is left out of `getWebSockets()`, and its events reach no handler |
| | A buffer is changed after `send` | It is copied at once, and compared at each later `send` |
| A suspension | There is no handler's process to end, so the socket stays open | The node closes the tenant's sockets when it ends its processes |
| Bounded memory | Nobody waits for a slow reader any more | 16 MiB for each socket, and the tenant's backlog. A client's unfinished message counts there too |
| Rolling from 6313473 | An old entry meets the new record, or passes the seat's header on | Feeds wait for format 5, and the owner takes that header out. Handing a client over involves only one node |

## The choices

These were weighed on paper, from workerd's source. None of the losers was built.

| The way out of the process | Verdict |
| --- | --- |
| On one of the recipients' own sockets | One slow or broken client would hold up or lose everybody's frame |
| A `fetch` or an RPC to the node | Another connection, so nothing orders it against the sockets' own frames. RPC is missing at old compatibility dates |
| The capture library's ring | It would bypass workerd's output gate |
| **A hidden hibernatable socket** | It has the gate, sleep, the hand-over and the connection that sockets already have |

| What is gathered | Verdict |
| --- | --- |
| Every send of a crowded object | No markers but for a Close. But `bufferedAmount` would always be 0, and code that paces a download by it would be closed as a slow reader |
| Decide when the turn ends | A lone `send` would be late, and `send(); ctx.abort()` would lose it |
| **All but a turn's first 4 sockets** | A lone socket is as before. One of the first that still has a broadcast queued is gathered too, or a slow reader there would fill the object's process |

| Order | Verdict |
| --- | --- |
| A marker at every change of way | The first broadcast after 30,000 greetings would cost what it did before |
| A number in front of each of a socket's own messages | A copy of each, and greetings come before there is a feed |
| **A marker only if workerd has something queued for the socket, or is about to be given something** | Otherwise the order in which the owner reads the one connection is enough |

| Knowing that a handler only passes a socket on | Verdict |
| --- | --- |
| A secret message through the handler | A handler that does read it would see that |
| The request's ray, and that the socket was not accepted | The handler may return another socket |
| A header on the object's response | Handlers copy headers to sockets of their own |
| **A header that the glue adds to the handler's answer** | It is tied to the socket's identity |

The node speaks the WebSocket protocol itself, in 200 lines. `tungstenite` copies each message into a buffer of the socket's and keeps that room, which is 500 MB after one frame of 50 KB to 10,000, and it has no compression.
Browsers always ask for that, and it cost 300 KB a socket in the handler's process. With no context it costs nothing, and a broadcast is compressed once. The price is that short messages are no longer compressed at all.

## Through a deploy

With gathering alone, 30,000 sockets still waited 5.2 s. Each joins the new process by a call of its own, at about 0.15 ms of that one thread's time, and a broadcast reached a socket only after that.
But a gathered message needs no line to the process. So the owner now seats a socket as soon as its entry asks, and makes the call later ("Spread broadcasts to a crowd before its object's process has it back").
The turns that the entries took have moved to the owner with it, and a client that speaks still goes ahead.

## What each step gained

Release builds on an idle machine: three nodes of 3 cores, the clients on 2, and puts of 6 ms. Two clusters ran at a time, on separate cores. A run has 5 broadcasts of 100 B to 30,000 sockets. The new build ran three times, once with all sockets
at two nodes, and each other row only once. A step by itself is the new build with code that defeats the other step: an `await` after each `send`, or a `fetch` that the glue can't see.

| Build | First receiver | Last, median/worst ms | µs a frame: object, nodes, annexes, handlers | KB a socket | Slowest 1% of writes beside it |
| --- | --- | --- | --- | --- | --- |
| 6313473 | 617 | 1,079/1,124 | 24, 51, 33, 37 | 229 | 939 ms |
| Handing over alone | 639 | 870/911 | 24, 37, 0, 1.2 | 88 | 858 |
| Gathering alone | 109 | 415/438 | 1.9, 37, 31, 35 | 226 | 179 |
| Both | 76 to 84 | **154/176; 185/224; 210/258** | 1.9 to 2.6, 20 to 23, 0 to 6, 0.6 to 0.8 | 87 to 89 | 92 to 192 |

A bare loop took 13.2 µs a frame there, which is 44 ms over the 9 cores. The baseline is quicker on this machine than in the study, so the gain is 5 to 7 times, and not 11.

| | 6313473 | Now |
| --- | --- | --- |
| The worst broadcast through a deploy | 8.7 s | 0.88; 1.17 s. Through a drain, 1.27 s |
| 50 KB to 10,000 | Every socket closed | 135; 149 ms |
| 30,000 join in | 10.2 s | 12.6; 10.6 s |
| A broadcast to 60,000 in 4 rooms | Not run | 219/253 ms |
| Those 60,000 join in | Not run | 59 s. We don't know why that is five times as long as for 30,000. Two clusters shared the machine's ports |

The early seats were measured by themselves only in development builds, with all three nodes on 3 cores of a machine whose load was 25 to 40, and the clients and the store on one more. Each row is one run of 5 broadcasts of 100 B, on a store with puts of 6 ms.
The first row is the study's, from a release build on 9 cores, so it is no fair comparison.

| Build, sockets | Last receiver, median/worst | Through a deploy, worst | µs a frame: object, nodes, handlers | KB a socket |
| --- | --- | --- | --- | --- |
| 6313473, 30,000 | 1.7 to 2.6 s | 14.2 s | 42, 131 with annexes, 62 | 230 |
| Gathering and handing over, 10,000 | 96/115 ms | 1.7 s | 2.5, 25, 1.8 | 94 |
| The same, 30,000 | 193/226 ms | 5.2 s | 1.6, 17, 0.7 | 85 |
| With early seats, 30,000 | 242/328 ms | 1.8 s | 2.0, 20, 0.5 | 85 |

The last two have the same code for a plain broadcast, so their difference is the machine's. The CPU times include 20 writes a second to the same object. No socket closed, and no frame was skipped or repeated.

## What stands in the way

- **60 KB a socket is missed.** A socket takes 57 KB in the object's process, 8 KB at the owner and 7 KB at the entry, and the rest of the 85 is the handlers' processes. An accepted pair with no request takes only 9 KB, so the rest is
  what workerd keeps for the request that carries the socket. We did not find which part of that is large. The sure remedy is for a socket to need no request of its own, which means imitating hibernation in the glue.
- **150 ms is missed,** at 154 to 210. Half of it passes before the first receiver: the object's loop, and the put.
- **1 s through a deploy was met in one run of two.** Broadcasts were 1.5 s apart, so one that came at the worst moment may wait longer. In the development build, the first receiver heard after 1.4 s, and the last 0.35 s later. The new instance must accept every socket before its constructor runs, at 19 µs each, which is 0.6 s. We did not time the freeze, the list and the process's start apart.
- **The object's thread** takes 0.2 µs a socket for `getWebSockets()` and 0.6 to 0.9 µs for `send`, which reads two of workerd's getters. That is three times what the roofline allowed, and nothing leaves until the loop ends.
- **A broadcast's tasks stand ahead of other requests** at an entry. With the object's own loop, that puts the slowest 1% of writes beside it at 92 to 192 ms.

## Wrong guesses, and what tried it

- We had meant every send of a crowded object to be gathered, until we saw what that does to `bufferedAmount`.
- The bound on slow readers first counted only their messages, which they share. A socket's queue of one-byte messages could take 6 MB, on any number of sockets. Its places now count toward the tenant's backlog.
- Two tests took 10 s a round. That was workerd, which leaves a Close unanswered until the object sleeps if `webSocketClose` doesn't close. The build before this work does the same.
- A model of the glue drives the real owner's and entry's code with every queue taking its turns in any order, in 5,000 cases a run. It has no automatic responses, which a cluster test covers.
- Python's `websockets` got the same messages, headers and Close codes from the node's own end as through a handler, with and without compression, up to 33 MiB.
- Six rooms of 40 were sent about 1,150 broadcasts each while a cluster rolled from 6313473, with a deploy in each format. Only the sockets at the stopped node closed, and no frame was skipped.
- **Not tried:** TLS clients in a crowd, more than one machine, and a node's death with a batch on its way.

## What is left

- An automatic response can overtake a batch that waits for room on the feed, if under 192 KiB are queued there and the client didn't cause it. Nobody has been told of that batch by then.
- A socket that comes through a service binding still goes through its handlers' processes. The ticket could be passed along the chain.
- A loop with an `await` in it is not gathered.
