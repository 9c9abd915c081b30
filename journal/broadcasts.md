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
