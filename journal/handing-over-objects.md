# Taking an object out of a live process

## The problem

A process holds many objects, and a planned move takes only some. Killing the process is always safe, but resets the neighbours
and closes their sockets, at every step of every rebalance. And workerd can wake an object by itself, from an alarm timer or a
closing socket, long after the node has moved it. It would then run the constructor on an empty database.

## Options

**Disarm it** (our first idea): in the object, `deleteAlarm(); await sync(); abort()`, and don't ship that last commit.
Reading workerd's `alarm-scheduler.c++` and `actor-sqlite.c++` showed two holes before I built it.

- The scheduler can't remove an alarm that is running, and retries one that fails. So aborting an object in mid-alarm leaves a
  timer behind whatever the glue does.
- The node can't tell the glue's commit from the user's. If it discards a user's commit, it must also discard the output behind
  it, and an outbound request can't be traced to its object. That means closing the whole process's gate.

It also opens every sleeping object just to disarm it, at about 1 ms each.

**Tombstones:** the glue remembers the objects that have left, and constructs those inert. New objects then need no message. But
the set grows without bound, and the safe case depends on a message having arrived.

**Grants** (chosen): the glue remembers the objects that it *may* run, and constructs any other inert. A stale timer finds an
empty database with no alarm and cancels itself. Nothing is disarmed, so no commit is ever discarded while the process lives,
and a sleeping object leaves with no instance being made. The price is one message before an object's first call. That message
was needed anyway, to carry `ctx.id.name`, and grants that queue up go in one request.

Only the last was built.

## Races that shaped it

- An inert instance may be running when the object comes back, on the empty database that it opened earlier. So the library
  reports an opening *before* it looks at the file, and the node aborts any instance that it sees, once after the restore and once
  after the grant.
- The answer to an abort proves nothing: the call fails the same way whether or not the object has gone. The proof is the ring's
  count of open databases, facets included.
- The glue can't make a facet inert. An object that has facets is aborted before its sockets are cut, and a facet that opens with
  no grant kills the process.
- A deploy first killed the old process as a whole, on paper. But a cart in that process may be waiting on a seat map in the same
  process, whose next grant would wait for the kill, which waits for the cart. So an object that is asked for hands over by itself,
  and the process goes once its calls have finished.
- A planned move had the same cycle, and I missed it at first, since my drain test called single objects. A cart and its seat map
  leave in one batch; the seat map holds the cart's call; the release waits for the cart until the grace ends, and the buyer's call
  is cut. Admitting every call during the grace never converges under load, and a grace inside each grant can't cover a callee
  that isn't open yet. So calls say whether their caller is an object, and a *hold* before the release holds only the others.
  With the drain test changed to call through a second object, it failed in its one run without the hold and passed 3 of 3 with it.
  A chain of three objects, entered from an object that stays, can still be cut.

## Slow is not stuck

A process first had 3 s by the clock to obey an order during a move. On saturated machines that killed 180 processes on one node,
and restoring their objects added to the load. A longer limit would only move the edge, and make every blocked object hold up its
shard for longer. So the evidence is now the process's own: it has answered five later checks but not this order, or has used 3 s of
CPU with no answer at all. I considered subtracting the kernel's run-queue time from the clock, but that misses a process with a
long queue. The clock remains at 12 s, because the other objects of the moving shards are promised 15. In the test, a process that
shares a core with twenty loops lets go after 8 s and is not killed.

## Idle objects go first

The overload test kept showing one second with a p99 of 500 to 700 ms, at 40% of peak. A profile showed one object process busy for 350 ms, and a new
log line showed that such seconds had a balancing move, of about 46 shards. Stopping an instance costs its process over a millisecond, workerd keeps every
cart for 10 s, and the release stopped them 64 at a time while it held the shards' calls. I had blamed the store, and then expiring carts.

| Option | Verdict |
| --- | --- |
| Smaller batches | Not built. Each costs a fold and a round of the control log, and a drain needs more of them |
| Fewer aborts at once | Not built. It spares the neighbours, and holds the moving shards for longer |
| **Stop the idle objects while the shards still serve, one every 5 ms** | Chosen. What is held then grows with the objects in use, not with those that are open |

`objects::measure::stalls_in_a_deploy_and_a_drain…` drains a node with about 3,000 running objects. These are release builds in alternate runs, on ten cores of a busy machine.

| | Longest call | The drain |
| --- | --- | --- |
| 3ad1ac4 | 195, 189, 200 ms | 4.4, 4.7, 4.8 s |
| 1daa9f4 | 63, 66, 58 ms | 12.9, 13.3, 12.3 s |

In the overload test, two moves at that load gave seconds with a write p99 of 696 and 679 ms before, and the one that we saw afterwards gave 57.
The price is the longer drain. That matters only if the node can't serve meanwhile, so one whose disk is bad or lost skips this.

## Alarms stay with workerd

The node could have run alarms itself, by replacing `setAlarm` in the glue. That would copy workerd's retry rules and its
transactions' handling of alarms. Instead the node only wakes an object whose process has no timer for it. An object that set its
alarm under its present grant is never woken, which spares an on-sale one order for every cart.

## First figures

From the ignored tests in `crates/leasehold/tests/cluster/objects/measure.rs`, one run each, in the dev profile, on a shared
32-core machine at a load average of 130 to 190. They show that nothing runs away, and say little about speed.

| Case | Result |
| --- | --- |
| A node with 6,078 objects of one function is killed; two heirs | The first answered 3.1 s after the kill and the last 8.3 s. The target is 8 s |
| Longest call with 9,000 objects running: at rest, in a deploy, in a drain | About 1 s, 1 s and 2 s. This was before the hold |
| 500 new objects a second for 3 minutes, one node | From the first minute on, about 19,000 files and under 800 descriptors. Memory, runtimes included, rose from 2.2 to 3.0 GB and had slowed but not stopped |

Hot objects are not moved between a function's processes, so several that opened in a calm share one core.
