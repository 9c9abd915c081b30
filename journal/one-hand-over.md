# One hand-over, with one deadline

## The problem

A move, a deploy and an eviction each had their own waits. A move held calls for up to 4 s, gave each object 0.4 s, and then gave a slow process 12 s: over 16 s, where an object
may stall for 15. Calls in flight were cut after those 0.4 s however slow the node was. And the simulation ran none of this code, though most wrong answers had been found in it.
[The earlier entry](handing-over-objects.md) says why an object leaves by a grant and an abort.

## The design (0ab4e1d)

`crates/objects/src/handover` takes facts and the time, and returns actions. The node carries them out on workerd, and `testing/sim` on a model of it, on 10,000 seeds with 16 broken variants.
No rival was built.

| Question | Answer | Why |
| --- | --- | --- |
| How long may it take? | 12 s from when calls were first held, in thirds: the hold, the calls' grace, the process | Parts of one deadline can't add up. Three seconds are left to open the object again |
| When does a call get more than 0.4 s? | While calls keep finishing, or a probe through the process and its gate is slow too | A long poll never ends, and would stall everyone for the whole 8 s. A call on a busy node will end |
| Is a process killed for an eviction? | Only once a move or a deploy needs the object | Its callers would have waited for that process anyway |
| When are files kept? | From 1 MiB, if each was closed after a whole commit, and a second look finds no instance | A smaller object is restored in one read. A stale timer can open a file as it is set aside |
| How does an object that grew large get its own process? | By a hand-over that is called off if it would cut anything | Nobody needs that move |

A deploy with 1 GB went from 14–19 s to 0.17 s ([pages on demand](pages-on-demand.md)).

## A second reading

We read it for lost writes, stale reads, repeated calls and hangs, and found none. A restore that is broken off looked as if it could leave half a file to be kept, but an object
lists no files until its restore has ended. We did find four ways in which a planned move failed a call. All came with running together, which the model covers only for one process.

| Fault | Evidence | Change |
| --- | --- | --- |
| The seal that ends a drain killed every process for objects, with the requests that still ran there | 502 in rolling restarts, and a test | A process whose objects have all left with their commits saved needs neither log nor lease, and stays (6f46dfa) |
| The hold ended after 0.4 s while a cart waited for its seat map to be restored. The probe doesn't go that way, and the release then kept the map from opening | A test | The probe also waits for the process's calls that have yet to start (37eb7c2) |
| Thinning took objects for idle whose native calls the node had not heard of, which may take 10 s, and objects whose alarm was about to fall due. They were restored at once, and their callers held the move up | Logs: nine reopenings in one move, whose hold took 1.8 s | It asks the process first, spares near alarms, and is called off if it meets work (37eb7c2) |
| A stale timer could make a real instance just after a new grant. The node took it for a stray and aborted it, with any native call | Reading. Strays were common in the logs, but we saw none with a call | The node asks the process, and aborts only an object that has no grant (37eb7c2) |

On 45 machines, 59 attempts had failed with "reset because it moved" during four restarts. The last three faults can each give that error. But no client saw it in our rolling restarts on one machine,
before or after, so we can't say which struck.

## The heir was not ready

The owner slept 20 ms for each function that moved, and a start takes about 50 ms of a core. It now asks the heir, and serves on until that answers, for up to 3 s (37eb7c2).

Five nodes of one core each restarted in turn under 600 requests a second, to 165 shops of 15 tenants. These are release builds in alternate runs, on a machine with a load average of 20 to 100.
The changes were not timed one by one.

| | Longest stall | Requests that got 502 |
| --- | --- | --- |
| aefff37 | 2.05, 1.20, 2.23 s | 5, 0, 6 |
| 37eb7c2 | 0.45, 0.77, 0.63 s | None |

A drain takes longer for it: in one pair of those runs, about 3 to 8 s for each node in place of 3 to 4.
Clients that ignore `/ready` also lose a few requests that meet an idle connection as the node closes it.

## Not built

| Idea | Why not |
| --- | --- |
| A deploy returns only once every old process has stopped making native calls | New requests and relayed calls check the version themselves. What is left is old code calling old code for a moment. To wait for it, a node would acknowledge a catalog only on the word of tenants' processes, and one loop would hold up every tenant's deploys |
| End a group's processes when it moves whole, as a deploy does | It would save the aborts and thinning. But the requests that were held at the door run there, and would have to be forwarded a second time |
| Move an object out of its process in the middle of a transaction | Not possible. So one that goes from small to 600 MB in one transaction still stalls its function's other objects there, for 18.9 s: 7.6 s of its own CPU, and the rest is the log taking it |
