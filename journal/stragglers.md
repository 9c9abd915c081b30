# Stragglers

## The problem

A group of shards left its owner only once all of its objects were at rest, and had been stopped. So every move waited for the process that it was meant to relieve.

| Scene, on 6313473 | Open objects | Served on, s | Held calls, s | The store's part, s | Write p99 in 10 s |
| --- | --- | --- | --- | --- | --- |
| An opening of 3,500 requests a second | | 0.81 | 0.48 | 0.07 | 1.1 s |
| A drain of 94 shards | 246 | 0.75 | 0.28 | 0.04 | 0.34 s |
| A drain of 256 shards | 9,282 | 1.69 | 1.26 | 0.04 | 2.7 s |

The stall grew with the number of idle carts, at 0.56 ms of CPU for each. With payments that wait for a webhook, a drain stalled buyers for 8 s and then cut those payments. A crash cost them 3 s.

## Options

| Option | Verdict |
| --- | --- |
| Shards go ahead as their own work ends | Built in 7a90ffb, and dropped. A shard with one payment still held all of its calls, and only the swamped process could say which shards were done |
| The owner keeps the busy objects, and releases the rest of each shard | Not built. One shard would have two logs, so settling, merges, the sweep and backups would all need ownership by object. One miss loses writes |
| The heir relays calls to the old owner | Not built. Calls would form chains, and a socket would depend on three nodes |
| **All storage moves at once. Running instances stay, and commit to the heir's log** | Chosen |

A model of the last tried every order of events for one object, three nodes, two moves, two faults and two calls. It held in 2,764,388 states, and caught eight broken variants. It left out packs, sockets and time.

docs/internals/moves.md has the design. These are the choices on the objects' side.

| Question | Answer | Why |
| --- | --- | --- |
| Who is listed? | Every open object | Only workerd knows who is idle, and nothing may wait for it |
| When does a straggler first hold calls? | After the heir's gate has passed for it | Until then it has nowhere to go, and without a leader that may be long |
| How does it leave? | By a deploy's [departure](leaving-one-by-one.md), with a later deadline | No new state machine. A deploy that comes meanwhile only shortens the deadline |
| And its timers? | They get 30 s first, with calls served | A deploy cuts them at the next call, since it waits. Moves had always spared them |
| Thousands of idle carts? | They are closed, and go when called, when asleep, or at 200 a second on a node that is not busy | workerd drops an instance after 10 s, and it then needs no abort. A process that has nothing else is ended whole |
| Do those tie their process to the heir meanwhile? | No. Their alarms are stopped and their grants revoked first | Otherwise an heir's death would reset their neighbours, and each outbound call would ask every heir, for 10 s |
| Could they be given back then, with no abort at all? | Not built | That would rest on the glue's word where we now have the ring's, and a sleeping instance may still write its file out |
| Who wakes its alarms? | workerd, as before | An instance with work has been called, so workerd has its timer. Any other leaves before its alarm. The plan had the heir send wake-ups |
| Do callers remember where it is? | No. Each call asks the heir first, except on the straggler's own node | One more round trip, for an object that is about to leave |
| And D1? | It stays behind too, but takes no new call there | Our first form closed databases before the release. One tenant's slow query would have kept a whole drain's new objects waiting for 8 s |

## How it could break a promise

| Danger | Why it doesn't |
| --- | --- |
| A straggler answers after the heir has opened the object | Every output asks the heir's gate after it was made, and the heir refuses a straggler for good before it opens the object |
| It tells a neighbour in its process, which tells the world | Output that is no one object's asks the heirs of all that can still run there. If one is dropped, the process is killed |
| An idle one runs again after it has stopped counting | It has no work and takes no call. Its alarms were stopped before they were due, and a new instance would be inert |
| A call is cut since its shard's epoch has changed | A caller now follows the node. It gives up when that is expired, or sidelined and silent, or when its trunk has been silent for 6 s |
| A call runs twice | "It is at A" and A's "not here" are both given before it has started |
| Old code answers after a deploy has returned | Owners name the nodes with their stragglers, and any heir that they know of. Each node that is named first waits for the change, and then for its old code. One that can't be asked keeps the deploy waiting for 42 s, as an owner does |
| An alarm is late, since the heir's try met a straggler | The heir offers it again as soon as the object is back |
| A node of 0.5.0 meets the new answer | Nothing straggles below format 5 |
| A whole cluster stops, and work loses the 30 s that it had | A node with no heir waits for work, and for the stragglers of its shards, and then holds calls as before |

