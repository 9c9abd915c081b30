# An object's pending work

## The problem

An object that passed 32 MiB was reset 1.5 s later, under a payment that it had given to `waitUntil`. Nothing was logged. The node guessed at work from an object's commits, and saw no timer or outgoing call.
Deploys, moves, drains and evictions didn't even guess. And workerd ends any object 70 to 140 s after its last request, where Cloudflare
[keeps it for 15 minutes for each pending operation](https://developers.cloudflare.com/changelog/post/2026-10-01-pending-io-keep-alive/): from date 2026-10-01 for all of them, and before that for outbound requests and sockets.

## How to see the work

workerd knows. In an object every timer and every I/O is a `waitUntil` task, and the last request is kept until none is left (`IoContext::addTask`, `IncomingRequest::drain`). We read its source of 2026-12-31 for a way to ask. Only the last of these was built.

| Way | Why not, or why |
| --- | --- |
| Watch the instance close | Exact, but 10 s late, and never for a busy object. It is the fall-back |
| Send a `scheduled` or `queue` event, which waits for those tasks | `finishScheduled` asserts that it is not in an object |
| `evict` from `workerd:unsafe`, which waits until the object is idle | It needs a flag that gives tenants that module, and it evicts where we only want to ask |
| A tail worker, which hears when a request is destroyed | Every call would be traced |
| Count timers, calls, bindings and streams in the glue | Every call would pay, and the list would never be complete |
| Resolve, from outside, a promise that the instance awaits | workerd runs the continuation at once if the object has a request, and otherwise keeps it for the next (`startDeleteQueueSignalTask`). So it is workerd's own knowledge, it wakes nothing, and it costs one promise for each instance |

That *look* needs `handle_cross_request_promise_resolution` (2024-10-14), and an instance that the glue has wrapped, which a facet need not be. Forcing the flag on would change what old programs do. There the glue [counts timers](bugs/unseen-timers-cut.md), and other work is *unseen*.
A block keeps the continuation out, so the glue counts blocks.

## Why one signal is not enough

A look can't tell a payment from a `setInterval`, an accepted socket, or the timer of an `AbortSignal.timeout` whose `fetch` has long been answered. To hold callers for those would stall every deploy and move of a chat room for 8 s, and then cut it anyway.
So the glue also counts `waitUntil` and outbound requests, as *promised* work, for their first 30 s. Only that is worth a stall. A call that uses neither pays nothing.

Calls on other objects are not counted. Watching an RPC's result means calling its `then`, on the on-sale's own path. Unless it is given to `waitUntil`, such a call is background work to its caller. The node counts it as promised work for its callee.

## Who waits how long

docs/internals/objects.md has the table. The rule is that waiting is free until a call is held, so all of it comes first.

Our first version gave every move 3 s, as the leader expects a release in 4. The test of a drain then lost three payments of 14 s, and not to the drain: the leader had just begun to fill the new node, a move that nobody needed soon.
The node is not told a move's reason, but it knows its own load. It now waits 30 s unless it is over half busy or short of memory, which are the leader's reasons to hurry.
The cost is that a leader which dies late in such a move is replaced in 1.5 s and not 0.3.

Alarms that set themselves again at once never left a moment with no work, so each hand-over waited its 0.4 s and then cut one in mid-run. The test of overlapping alarms then heard a cut run's last call after the next run's first.
An object that must leave now starts no more alarms, so one that is short ends by itself.

A move first released all its shards at once, so one tenant's slow `fetch` stalled every tenant in the batch for 8.1 s, where 0.3.0 took 1.0. The hold now gives its shards up in parts, as each group finishes.
Parts as small as a shard would cut the calls that a payment makes on its tenant's other objects. They are released in turn, since nothing has tested storage with two releases at once.

The wait before the hold took later payments for background work, and went on for 30 s while orders kept coming, so a sale spread in 22 s. It now ends for an object that has been called since, and has promised more. `payments_that_keep_coming_do_not_put_off_a_sale` allows 15 s.

## Keeping an object alive

Any request renews workerd's 70 s. So every 36 s the node looks at an object that still has an instance and no calls, and wakes it if it has work. `preventEviction` would have kept idle objects too.

Cloudflare's 15 minutes start again with each operation, and we don't see operations begin. So an object stays for as long as it has work, unless the node is crowded or short of memory.
Short first meant only that its function had no free place, and a function always has 64. So eight modest tenants with a `setInterval` each kept a node's budget used up for good, and all other functions got 503. 0.3.0 recovered within 175 s.
Such an object now also leaves once its tenant could start no process. That mark is higher while another tenant is greedy, so a hog cuts no neighbour's work.
That alone was too eager. In one run of the suite, seven payments of 145 s were cut at their look at 144 s, within 0.2 s of each other, and the other 53 were not. We infer that the account touched its limit for one measuring.
Nobody was waiting for that memory, so a start must now also have been refused in the last minute.
At older dates that would make a forgotten `setInterval` run for ever, where it used to end. There it stays only within 15 minutes of an outbound request or connection, and is otherwise ended after 140 s, with a warning.

## What is still cut

Work that outlasts those times, and background work once a caller waits. Both are logged, and so is any cut call, since a look can't see past one. [Awaited calls](awaited-calls.md) has the rest. Unseen work is cut with no line in the log, unless its object has had no call for 12 s, which proves that it has some.
A large object with unseen work gets its own process only after its instance has closed, so a busy one shares its process until the next deploy or idle spell.
