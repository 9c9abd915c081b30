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

docs/internals/moves.md has the design. [Storage's side](shards-leave-at-once.md) has an entry of its own. These are the choices on the objects' side.

| Question | Answer | Why |
| --- | --- | --- |
| Who is listed? | Every open object | Only workerd knows who is idle, and nothing may wait for it |
| When does a straggler first hold calls? | After the heir's gate has passed for it | Until then it has nowhere to go, and without a leader that may be long |
| How does it leave? | By a deploy's [departure](leaving-one-by-one.md), with a later deadline | No new state machine. A deploy that comes meanwhile only shortens the deadline |
| And its timers? | For 30 s, a trial that finds one is called off | A deploy cuts them at the next call, since it waits. Moves had always spared them |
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
| A whole cluster stops, and work loses the 30 s that it had | A node still waits for work before it drains. One with no heir also waits for the stragglers of its shards |

## Measured

Three nodes of three cores, one shop with 24 seat maps, MinIO in memory, and release builds in turn on a machine of 32 AMD EPYC cores. A drain ran on one half of it while the openings ran on the other. No answer was wrong.
The new build has all of this round's changes, placement's among them, so **the gain is not the stragglers' alone.** It is from before the last three changes in the next section.

A drain at 2,400 requests a second, with 120 payments, webhooks, alarms and streams of 4 s in flight. Each cell has both runs.

| | 6313473 | Stragglers |
| --- | --- | --- |
| Objects open on the node | 3,542; 7,824 | 3,531; 3,726 |
| Its share of busy cores, % | 34; 55 | 33; 42 |
| Shards handed over after, s | 13.0; 12.9 | 0.30; 0.31 |
| The node had gone after, s | 14.7; 14.7 | 5.2; 5.7 |
| Longest write before, ms | 182; 100 | 129; 195 |
| Longest request in 24 s, ms | 1,491; 1,884 | 512; 549 |
| Write p99 in those, ms | 1,024; 1,114 | 193; 152 |
| Seconds with a write p99 over 250 ms | 6; 5 | 1; 1 |
| Failed attempts | 0; 188 | 0; 0 |
| Longest call to an object with a job, ms | 585; 1,273 | 150; 282 |
| Jobs cut | 0; 0 | 0; 0 |

**The aim of 250 ms is missed, and on an easier case than was asked for:** the node had a third of the 10,000 objects, and half of the 70% load. These are whole requests, which may meet a cart's and a seat map's departure in turn. We have not traced the half second.
A node now waits for its objects' work before it drains, which would have put the hand-over off by about 4 s here. The old build cut no job since the jobs had stopped coming when it held calls.

An unannounced opening of 3,500 requests a second within 1 s, six times for each build.

| | 6313473 | Stragglers |
| --- | --- | --- |
| The split was ordered after, s | 0.79 to 0.93 | 0.64 to 0.76 |
| From the order to the hand-over, s | 0.27 to 0.52 | 0.02 to 0.05; twice 0.22 |
| The heirs' first answers came after, s | Not logged | 0.71 to 0.97 |
| Write p99 in 8 s, ms | 252; 319; 356; 397; 451; 582 | 131; 143; 164; 178; 188; 250 |
| Longest write, ms | 401 to 688 | 174 to 385 |

The aim of 1 s in the opening is met. Heirs that serve after 0.7 s are narrowly missed, and nearly all of that time is before the order. So is 100 ms from the third second: single seconds had 55 to 256 ms, with the load on all nine cores.
We ran no announced sale, no node that had lost its cores, and no move of 30,000 sockets.

## What we got wrong

The first form passed its nine tests on real nodes at the first run, and then nearly all the older tests of moves. Each of these showed only afterwards.

| Guess | What happened | Change |
| --- | --- | --- |
| A deploy's departure would do for a swamped process | With 256 buyers on 32 shops, objects were still there after 90 s. Each look took over 0.5 s, so each got a trial of 0.15 s, which failed and reset its rounds. A deploy hides that behind its 30 s | Such a process's stragglers get the longest trial at once. They all hold together, so it drains |
| The older test of that case still showed something | It read the log as soon as the shards had moved, which was now before any object had | It waits for the stragglers |
| 3.4 s is enough for the tidying after a call | It takes four or more of the process's turns, which were 1.2 s each. The log reported cuts of finished work | A long trial counts looks for up to 8 s |
| Calls in flight end within 0.15 s | With the heir 75 ms away, a seat map was still on its old node 4 s after the move, when that region was cut off. We infer failed trials | The first trial grows with the round trip. The last object still took 1 to 4 s to follow, so the test now waits for that before its next cut |
| A node that stops needn't wait for work first | [The rest of the cluster may be stopping too](bugs/stop-cuts-stragglers.md) | It waits again |
| A few looks before the departure would spare timers | [A call or a socket hid them](bugs/move-cuts-timers.md) | Trials spare them |

## What is left

- Orders that each wait for a webhook, and overlap for 30 s of a drain or 5 minutes of another move. The last are cut.
- A process whose turns take over a second, and that other objects keep full. A trial of 8 s is then too short for a call, its payment and their tidying, so the object stays, and holds its calls for 8 s in every 32. The test of a backlog
  failed in this way when its cores were shared with other clusters, and once logged a cut of background work even after the change above.
- An object depends on its old node until it has left, and `status` shows its shard as at rest meanwhile. Only the metric `stragglers` tells.
- A node with a fault, or with no heir, still holds a group's calls. So the old path can't simply go with format 4: those two cases must first force their objects out one by one.
- The manner of leaving follows "over half busy", which is measured every second or two. An opening is quicker than that, so its first idle carts may be aborted while the node is full.
- We did not time idle stragglers' pacing, the early revocation or the longer first trial by themselves.
