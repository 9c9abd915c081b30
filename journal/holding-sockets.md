# Twenty thousand sockets on a node

## The problem

A client's WebSocket to an object is three connections on the node that it came in at: the client's, one to the function's process,
and one from that process's stub. With a hard limit of 20,000 descriptors, a test could show 6,333 sockets. Reading the code for
this turned up two more faults, which no limit would have cured:

- An upgraded connection gave its place at the door back, so sockets could take every descriptor, those that objects' files and the
  store need included.
- All of a function's sockets went to one process, at 90 KB each, and the watchdog kills a stateless process at 640 MB. That is
  about 7,000 sockets. We worked this out and did not run it.

## Options

| Option | Descriptors a socket, in the node | Why not |
| --- | --- | --- |
| Tell operators to raise the limit | 3 | The unit file does. It leaves both faults, and a claim that we couldn't run |
| After the upgrade, join the client straight to the object | 1 | The node can't tell whether the function passed the object's socket on or accepted it itself, short of wrapping every handler. It would also have to turn frames into Cap'n Proto calls. And one each is still too many |
| Hand the client's and the function's descriptors to another process that copies between them | 1 | A TLS session can't be handed over |
| Park idle descriptors in another process, and fetch them back for each read or write | 0 while idle | One broadcast wants them all back at once |
| **Lend a descriptor for good, and relay its bytes over one HTTP/2 connection** | 0 past a threshold | A further copy, for lent connections alone |

Only the last was built. HTTP/2's `CONNECT` brings the framing and the flow control for each stream, so the annex has no protocol
of its own but a number that pairs a descriptor with its stream. It sits below TLS and HTTP, so the three places that use it changed
by a line or two. The second option would still be worth having: it would halve a socket's memory.

## Measured

20,000 clients of one object on one node, dev build: 225 KB a socket, of which 100 were in the function's processes, 60 in the object's, 45 in the node and 20 in its annexes.
The node had 10,088 descriptors, three annexes had 50,000
between them, and the function had eight processes of 250 MB. The object's process had 1.2 GB.

The first version of the test had every client ask the room a question, and never ended. The room's answer counted its sockets, which
made 400 million steps.

Trying it by hand over TLS, with a limit of 1,000, killed the function's process, which inherits the limit and exits when it has no
descriptor left. A process is now also full at a quarter of the limit.

## A connection that stays broken

An object keeps one connection to its node for all its `fetch` calls. If an annex held it and died, workerd still made stubs on it, and each failed as
"Network connection lost." An object that was kept busy never slept, so it never got another. We found it by reading, and the audit then saw 2,800 such failures.

Killing the process would have mended it, but not where the node drops a new connection for want of room. A call that waits for the connection to end would keep
the object awake. Forgetting the connection after every failure would leak one each time, since it closes only with the object. So after a
retryable failure the glue calls an empty address. A live node refuses that as permanent, and only a broken connection makes it retryable too.

## Requests that pile up

Only lasting connections were counted. With half of a limit of 1,500 held by idle sockets, the audit paused two nodes, and 300 to 450 requests that waited for
their shards took the rest. Log puts then failed on the healthy nodes too. Bindings and outbound requests were not counted either.

| Option | Verdict |
| --- | --- |
| A budget for each kind of connection | The budgets must add up to less than the limit, with a guess for files and processes, so each is spent long before it must be |
| Refuse with 503 from three quarters (8ea11ea) | Puts no longer failed. But the audit counted 3,564 refusals, 22 of them for a function that used no object, on healthy nodes |
| Lend these connections too, from three quarters | Chosen |

How many are in use is read off the new descriptor's number. The kernel gives out the lowest free one, so that counts everything, with no bookkeeping.

We had ruled lending out at first for two reasons. An annex ended both ways at the first error, which would lose the answer of a process that closes before it has
read a body. Now each way ends by itself. And it passes a reset on as a clean end. Between a node and its processes every body has a length or a last chunk, but
an outside server's may have neither. So outbound connections are not lent, and are refused from seven eighths.

The test then failed now and then all the same: a burst of 900 connections waited to be lent, each with its descriptor. So only 32 may be on their way at once. That
let more requests reach the function, whose process exited with four descriptors for each of 250. A process is now full at an eighth of the limit, as it already was at 20,000.

The same audit paused an annex, and an object's calls stalled for all 20 s. Nothing watched it. It is now pinged, and killed after 7 s of silence.

## A descriptor that nobody closed

The node ended a loan by ending its half of the stream, and the annex passed that on as a shutdown. It closed the descriptor only when the far end
did. A client that kept its socket, as an idle pool does, kept the descriptor for good, while the node gave its place to another after 30 s. A test
with 100 such clients still found them open after 90 s.

| Option | Verdict |
| --- | --- |
| Close when the node's half ends | A TCP socket's server may shut one way and go on reading |
| Have the annex look for the reset that came after 30 s | hyper shows a reset only to a writer, so it would poll. A process would also learn 30 s late that its client had gone |
| Say so, with a `DELETE` that is answered once the descriptor is closed | Chosen. It costs one more stream for each lent connection, and the node's count of places is exact |

## Lending one at a time

The node waited for each of a process's connections to be lent before it accepted the next. We ran both ways in turn, five times each, with one dev build
on eight cores of a busy machine. The node had a limit of 3,000 descriptors and 800 idle sockets.

| Median and range, a second | One at a time | Side by side |
| --- | --- | --- |
| Requests that `fetch` an object, from 64 clients | 1,313 (904–1,843) | 1,947 (1,864–2,720) |
| New WebSockets, 64 at once | 798 (762–1,213) | 1,161 (1,039–1,431) |

So they are lent side by side, as clients' connections are. The 32 turns still bound the descriptors that wait, and lanes keep calls in order.

## The end of an answer

A draining node exited once it had written its last answer, but an annex could still hold the end of that for a slow client, and ended with the node.
In a test, the client got 90,886 of 192,000 bytes. The node now waits for the loans that are ending. It doesn't wait for those that end later,
since open WebSockets can make more without pause. An annex that outlived its node would do too, but a service manager kills what a stopped node leaves.
