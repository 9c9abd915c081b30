# Relaying calls

## The problem

A stub in one workerd has to reach an object in another, on any node, with all of JS RPC intact. On the way a node must hold the
call during a move, keep its answer behind the gate, and know whether it may have run.

Trials before the first commit, which are not kept, had settled the transport: workerd's debug port, relayed as bytes over a connection for each stub. They had also
found the limits. That relay doesn't know whether a call is in flight. It gives the caller the owner's whole debug port. Stubs made
inside an object leak their connections. And it costs 335–373 µs a call against 75–116 natively.

## Options

| Option | Evidence | Verdict |
| --- | --- | --- |
| Bytes, a connection for each stub | Above | Can't hold, redirect or confine a call |
| A proxy built on `capnp-rpc` | 567–582 µs, drops error details, a 5 MB stream hung | No |
| A gateway entrypoint in JavaScript | 202–310 µs with no routing, loses order and errors | No |
| A switch that reads envelopes and renumbers ids in place | 158 differential cases | Chosen |

Only the last was built here. The first three are those trials' figures.

## What the wire showed

A dump of the pinned binary's traffic showed that every event is one pipelined chain: `Bootstrap`, `getActor`, `startEvent`,
`jsRpcSession` or `getHttpService`, and then the call. workerd's source (`worker-rpc.c++`) wraps each RPC session in a membrane
at both ends, so a capability never passes unwrapped from one session to another. An event is therefore a conversation of its
own, and can be cut out of one connection and put into another.

That made the event the unit of routing, and not the stub:

- Nothing is cached, so nothing has to be invalidated by a move or a deploy.
- A call is sent again only after "not here", and that is a property of one call.
- The owner makes the first three steps itself. The caller's ids are looked up in that call's own table, so the debug port isn't
  forbidden to it but unnameable.
- The caller's node never answers the first three steps. workerd pipelines on them and cancels them when it is done.

The price is order. Calls on one stub are routed apart, so each waits until the one before it has been accepted, which is a round
trip to the owner. A burst of 100 calls on one stub across a 60 ms link would take 6 s to start. Sending a call with "after line
N" would remove that. It isn't built.

Frames are patched and never rebuilt. Pointers can overlap, so a compromised process could make the patch of one id change a
target that was already checked. Each patched frame is parsed again and must equal what was meant.

## One connection, or one for each request

The debug-port binding belongs to a request, so it can't be kept. An `external` service has a lasting Cap'n Proto connection but
no way to name an object. The address can ride in the call, though: `gateway[address].method()` sends the method path
`[address, "method"]`, and the node removes the first name by moving one list pointer.

Both were built. Both share connections between nodes and to the owner's process, so this compares the first hop alone.

| | A connection a request (b3a3f9b) | One lasting connection (5ffb3d9) | Peer, six runs |
| --- | --- | --- | --- |
| Warm reads/s | 7,340 (6,854–8,357) | 9,363 (7,831–9,742) | 6,894–10,520 |
| CPU µs a read | 782 (687–835) | 602 (578–720) | 533–773 |
| Writes/s to one object | 5,274 (4,336–5,506) | 4,826 (4,474–5,431) | 4,037–4,687 |
| CPU µs a write to one object | 782 (723–880) | 667 (592–693) | 530–614 |
| Writes/s, Zipf 0.99 | 6,103 (5,771–6,381) | 7,133 (6,654–7,342) | 1,060–1,605 |

Medians and ranges of three alternating runs of `cargo xtask bench reads hot writes --short --seconds 4`, on an otherwise idle
32-core EPYC virtual machine. CPU is that of the whole cluster, ingress included. The two commits are 20 minutes apart and differ
in other work too.

The lasting connection stays. It saves about a fifth of the CPU. It does nothing for one hot object, whose ranges overlap. `fetch`
still uses a connection a request, because workerd sends an `external` service's HTTP as plain HTTP, which loses exceptions and order.

## The targets that were missed

Against the peer in the same runs, warm reads are 0.93–0.98x and one hot object is 1.10–1.22x. The target for both was 2x. Zipf
writes are 6.3–6.6x, against a target of 5x.

CPU by process for a read, on a machine at load 120, was 36% in the caller's workerd, 35% in nodes and 29% in the object's workerd.
`perf` is flat in all three: no symbol but the allocator's and the scheduler's has more than 3%. So the two workerd processes
alone cost more than the 275 µs that 2x allows, and no tuning of the relay can reach it.

What could is a native call. That was built and measured, and lost: see [native-calls.md](native-calls.md).

## Tidying up without waking anyone

`strace` showed that one RPC wakes the object's process three times, and the caller's twice more after it has its answer. All but the
first round trip only finish questions and release capabilities. Such frames now wait up to 4 ms for something urgent to travel with.

One binary with the wait on and off, in turn, with `cargo xtask bench reads hot --short --seconds 3` and `on-sale --rate 1500 --short
--seconds 4`. Medians and ranges of three runs, on 12 reserved cores of a machine at load 100 or more:

| | Sent at once | Kept back |
| --- | --- | --- |
| CPU µs a write to one object | 795 (749–854) | 667 (655–725) |
| Writes/s to one object | 4,502 (3,898–4,907) | 4,873 (4,728–5,232) |
| CPU µs a read | 901 (876–941) | 883 (772–888) |
| Warm reads/s | 6,307 (5,956–6,473) | 6,417 (6,171–7,069) |
| On-sale CPU µs a request | 2,874 (2,345–3,002) | 2,595 (2,564–3,056) |
| On-sale write p99 ms | 39 (30–56) | 50 (37–99) |

Only the first row's ranges are apart. We expected the on-sale to gain most, since its processes sleep between calls, and these runs
can't show that it gained at all. The price is that a remote disposer or a cancellation runs up to 12 ms later. A finished call also stays
open longer, so a call now counts as a socket for balancing only once it has been open for 0.5 s.

### Half a second, where nobody can tell

A quiet function has no next call within 4 ms, so with many tenants each RPC still woke its processes four more times. A trial in which all such messages waited 1 s saved
9–12% of a request's CPU. It could not be kept, since some of them have effects:

| What the end of a call does | So |
| --- | --- |
| Runs a disposer, closes a stream or a socket, or says that the caller has left | Only a call that passed plain data, and has its answer, waits long (`switch/course.rs`) |
| Cancels what an entrypoint has not given to `waitUntil` | Only objects' ends do |
| Shows the event in `wrangler tail` | Not while the process is tailed |
| Ends the node's count of the call, which a move waits for, and which becomes a socket after 0.5 s | The line is closed as soon as the caller has let go. Only the bytes wait |
| Ends the object's request. Until then it looks as if it had pending work | They are sent, with a ping behind them, before a look for work |
| Starts the 10 s after which workerd drops the object | The wait is 0.5 s, inside the 2 s that the node allows beyond those |

Two nodes side by side on four cores of a machine busy with builds, in the tests' profile, each with 30 shops and 150 requests a second. The second also has
its handlers' code in huge pages, which a separate trial put at 5–9% of the handlers' CPU. Three windows of one run:

| For each request | Before | After |
| --- | --- | --- |
| CPU µs | 2,970; 2,901; 2,304 | 2,521; 2,135; 1,985 |
| Sleeps of handlers; of objects | 4.6; 5.5 | 3.2; 3.5 |
| Sleeps of the node | 22.1 | 16.6 |

By itself, on a later build with a switch (69368c3), the long wait took a request from 2,261; 2,102; 2,186 µs to 2,047; 2,052; 1,972.

A `fetch` still opens a connection for each request that makes one. The only lasting way out of a process for HTTP is plain HTTP, and
the node would have to turn that into Cap'n Proto and back. A plain one was later [packed into an RPC](the-path-apart.md).

## What went wrong

- **A tail call may not be answered with an exception.** workerd shortens the path of a piped body with tail calls. When the
  switch cut such a call, the process dropped the whole shared connection, and 18 of 200 unrelated calls failed. Sharing a
  connection turns every slip in the protocol into other calls' errors. The answer must be `resultsSentElsewhere`.
- **Question ids come back.** The switch let the answer to `jsRpcSession` wait for the next message, to save a wake-up, and knew it
  by its id. The caller used that id again, and the later call hung. One differential case in 154 showed it.
- **The gateway reorders calls while it connects.** The first 30 calls of a process arrived nearly backwards. The glue now keeps
  to the debug port until one meaningless call has come back.
- **It does so again if it must reconnect,** as when its annex dies, and the glue can't see that. A socket of its own that is never lent
  kept the order in 3 runs of 3, where the shared one lost it in 2 of 2. But we had guessed that a process makes one such connection. In
  the differential suite one made 55: a bound of one hung it, and no bound would let it use up the node's descriptors. Logging each
  connection's calls showed why, and why the order is lost: every call that finds the gateway unconnected makes its own, the last is kept, and none is closed. The glue
  made most of them itself, with one meaningless call for each real one. It now makes one a second, and the socket of its own is back, bounded as outbound connections
  are. Calls on service bindings and passed stubs still don't wait, so a burst of those in a new process leaves a connection each.
- **We guessed that `getActor` had learnt the name,** since this binary's has a fourth parameter. Text put there changed nothing.
  The name travels with the grant.
