# Native calls, and steering requests to their objects

## The problem

Warm reads were 0.92x the peer and one hot object 1.24x, against targets of 2x. workerd itself takes two thirds of a read's CPU,
so no tuning of the relay could get there
([relaying-calls.md](relaying-calls.md)). In experiments before the first version, a native call cost 75–116 µs, and a relayed one 335–373. The first needs the
handler and the object in one process, so the request has to be brought there.

## What was built

Both rivals are in 472ea69, behind `LEASEHOLD_AFFINITY`. 812fa16 removes them.

**Steering (`node`).** The first time that a node sees a path, the glue reports which object the handler made a stub for. Later
requests for that path are forwarded to the object's owner, and run in its stateless process. The call is relayed, but within a node.

**Native (`process`).** The same, but on the owner the handler runs in the object's own process. We expected to need a gate and a
fence on that process as a whole, which would have made every read wait for every write on the node. That turned out to be avoidable.
The node admits the *request* as one visit to the predicted object, and the glue gives out a native stub for that object alone:

- The response passes that object's gate, and no other's.
- Admission, the hold before a move and the cut after it all work as they do for a call.
- The visit holds the grant, so the native stub can't reach a second instance. Any other call is relayed.

It is a prototype. It sees only the stubs that a handler makes before its first `await`, it buffers responses, and it never
unlearns a path. None of that costs it anything in these measures, except that the on-sale's cart requests can't be steered. Each
cart has a path of its own, so there would be little to learn.

## Numbers

One binary in three modes, and the peer, in turn, with `cargo xtask bench reads hot --short --seconds 3`. Medians and ranges of three
runs, on 12 reserved cores of a machine whose other 20 were busy.

| | Relay | Steering | Native | Peer |
| --- | --- | --- | --- | --- |
| Warm reads/s | 6,733 (6,315–6,914) | 6,634 (5,847–7,740) | 9,060 (8,682–9,724) | 9,032 (8,115–9,843) |
| CPU µs a read | 826 (820–887) | 843 (699–944) | 573 (551–604) | 617 (565–679) |
| Writes/s to one object | 4,704 (4,292–6,047) | 2,616 (2,526–2,881) | 4,020 (3,732–4,074) | 4,040 (4,036–4,271) |
| CPU µs a write to one object | 756 (673–808) | 894 (809–920) | 498 (488–540) | 623 (613–646) |

Two runs each, of `on-sale --rate 1500 --short --seconds 4` and `hello --short --seconds 2`:

| | Relay | Steering | Native |
| --- | --- | --- | --- |
| On-sale CPU µs a request | 2,691 and 2,886 | 2,949 and 2,894 | 2,356 and 2,624 |
| On-sale write p50 ms | 17.2 and 20.0 | 25.6 and 24.1 | 17.2 and 16.6 |
| On-sale write p99 ms | 117 and 49 | 77 and 69 | 50 and 47 |
| Stateless requests/s | 23,154 and 23,700 | | 22,844 and 22,668 |

Seven of the cluster tests were run in native mode, and passed: an owner killed, an owner paused, a rolling restart, a drain, a deploy,
call order during moves, and loops and hogs. The rest were not run.

## Why neither stays

**Steering gains nothing.** It trades one hop for another: two requests in three are forwarded as HTTP where two calls in three
were forwarded on a trunk, and the trunk is the cheaper. It also takes the handlers of a hot object off two nodes and puts them on the
busiest, which nearly halved that object's rate.

**Native calls reach the peer on reads, and not twice it.** They save 31% of a read's CPU. But a request that calls nothing costs
216 µs here, and 2x leaves 310 for that, the forwarding hop and the call together. In the profile, workerd fell from about 540 µs a
read to 380, and the node from 275 to 240.

**They lose where it matters most.** An object has one thread, and its handlers now share it. One hot object fell by 15% though
each write used a third less CPU, and the trial's handler does next to nothing. A handler that renders a page or checks a signature
would come straight out of the object's capacity, and no number of nodes would help.

**They break a promise.** A handler that loops or runs out of memory costs only a stateless process today. In the object's process it
would reset every object there and close their WebSockets, and whether it did would depend on what some node had learnt. A function
can also catch a failed call and retry it, but a handler that is cut with its object gives the client a 502. This follows from the
design, and the seven tests don't exercise it.

What might be worth having is an opt-in for functions with many lukewarm objects and trivial handlers. It would buy them 1.35x.

## A wrong guess

We took the 75–116 µs for what a native call would cost here. With 1,000 objects on a shared machine, workerd alone spent 380. The peer
is no cheaper.
