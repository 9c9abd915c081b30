# One queue for overload, and credit between nodes

## The problem

On 100 machines, one function went from nothing to 10,000 requests a second. 87% of its buyers gave up, and three healthy nodes were deposed in turn.
We read the path for causes, and reproduced the first in a test. Neither has been traced on those machines.

| Cause | Why |
| --- | --- |
| Renewals and pings stood in the queue of tenants' tasks | They shared HTTP/2 connections with forwarded requests, and [those tasks](the-path-apart.md) run in one queue, in order |
| Nothing limited what an owner was sent | The door limits requests only while its own node's processors are full. A hundred idle nodes let in 2,048 each, and the owner's limits were for each object, so new carts met none |

Overload also had four mechanisms with rules of their own: a lobby for deploys, the door's turns, a count for each object, and the object's pace.

## The node's own work goes first

| Option | Verdict |
| --- | --- |
| A thread and a runtime for the lease | Not built. A node whose other threads hang would keep its shards for good, and each batch of the log would cross threads |
| A port or an ALPN name for control messages | Not built. 0.3.0 knows neither |
| **A second connection, whose tasks are tokio's own** (dcc4c48) | tokio sees the whole queue of tenants' work as one task a core, which yields after 128 steps. The server treats a connection as control until it carries anything else, so nothing changes on the wire |

With 200,000 ready tasks in the queue, a request on a warm connection waits for 1,400,307 of their steps, which is seven passes over both ends. A ping took that path before.
It now waits for 638, its TLS handshake included (`crates/peer/tests/precedence.rs`).

Each object's own task and outbound connections are still tokio's tasks. The first must be, for hand-overs, and credit bounds how many open at once.

## Credit

An owner already said when it had started a call, so that returns the credit. Counting *answered* calls would take a slow store or a long poll for load.

| Option for its size | Verdict |
| --- | --- |
| Fixed | 4 is right for 100 callers, and limits one caller in another region to 30 calls a second |
| By the delay until a call starts | A restore or a move looks like overload |
| Up and down by a mark from the owner | 100 callers rise together, each with a backlog to send |
| **512 for each tenant, divided among the nodes whose calls the owner has not started** (c7d81e5) | An owner that keeps up has few such nodes at any moment, so it gives the most and sends nothing |

Only the last was built. On paused time, 100 callers offered 100,000 calls in 10 s to an owner that starts 1,000 a second. It was sent 10,897, had at most 399 at once,
and started 10,388 within their callers' 2 s. Another tenant's calls did not wait (`crates/calls/src/credit/tests.rs`).

## The queue

The old door took a queue that grew for 0.8 s for overload. So a deploy or a cold start looked like one, which is why there was a lobby. The new queue asks only whether waiting still pays:
it is an overload once waiters are lost. A sale that is spread within its buyers' patience is therefore held, and nobody is refused.

In an overload the newest go first, and the rest are refused after 0.5 s. We meant to refuse on arrival. But a trace of a failover showed clients that ignore `Retry-After`
being refused twelve times each, for half of the node's CPU. The wait bounds that, and it keeps a refusal from returning credit at once.

**What failed.** The first form counted only those who left while waiting. In a tenfold spike on paused time it served 420 of a possible 1,900. Each caller left just after getting its turn,
which gave the turn to the next, who was about to leave too. So nobody was lost, and all the work was wasted. Counting those restored the goodput, but neighbours still waited behind the work
that got in before the count was reached. Four wasted turns now suffice.

**Deleted.** The table that gave a returning client its old place knew only clients that came back to the same node, one in a hundred in a region. A function's eight turns in a row never had a measured gain.

**`Retry-After`** was the time that the refused would need to return, which reached a minute within seconds. It is now at most the overload's age.

## Measured

Development builds of c7d81e5 and its parent took turns on an otherwise idle virtual machine of 32 cores. Its speed drifted: the peak was 1,023 to 1,441 requests a second.

| | Before | After |
| --- | --- | --- |
| Two nodes on two cores, from 40% of their peak to 400% for 30 s: goodput, % of peak | 91; 108; 102 | 90; 100; 105 |
| Attempts that timed out | 89; 0; 0 | 2,504; 2,248; 2,416 |
| Requests that failed in the next 5 s | 6; 7; 6 | 0; 0; 0 |
| Write p99 in the 5 s after those, with holds of 5 s, ms | 38; 36; 54 | 69; 67; 31 |
| One object with calls of 7 ms and 1,500 callers for 12 s: answers | 1,743; 1,641; 1,319 | 1,740; 1,733; 1,789 |
| Its neighbours' p99, ms | 224; 265; 224 | 158; 200; 145 |
| 6,000 objects fail over to four heirs of one core, with clients that ignore `Retry-After`: refusals | 105,066; 87,256; 95,610 | 55,202; 46,975; 42,742 |
| Last answer, s | 15.8; 12.4; 17.2 | 14.3; 13.5; 12.9 |
| Processes started | 374; 392; 413 | 534; 551; 500 |

So with few callers goodput is as it was. The price of waiting for evidence is the first 2 s of a real overload, in which some clients time out, and a held connection for each refusal.
We take the extra processes to come from refused requests, which the old door turned away before they were counted. Since 4797fa5 a function that is failing earns none.

## What the one queue broke, and the mends (0a8d431)

| Symptom | Cause | Change |
| --- | --- | --- |
| 2,400 timeouts in a tenfold spike | We took them for the price of evidence, and began to design a rule for queues that grow. But they were half a second's arrivals: a waiter looked only that often, so its next look came as its client left | The first sign of overload wakes the waiters. One run on a busy machine had 152 |
| A tenant that computes starved one that waits | A turn was held for 1 s, or four times the quickest answer, whatever it used | The hold goes by the CPU of the tenant and all lighter ones. A threshold was built first, and dropped on paper: nodes that share cores lie right at it |
| With the store down, a stateless request took over 1 s | It stood in one lane with its function's stuck requests | Lanes go by the path's first part. Whole paths would serve reads and writes out of proportion |
| A restore storm had 53,000 refusals | An entry node refused at once what it would not forward | It waits 0.5 s, as the door does. That left 26,000, in one run each |
| Heirs started functions that a stand-in already ran | A function's home changed with its group's | Retries stay where they last went |

With a load average of 60 to 190, the slowest stateless request of `store::down_for_a_minute` took 6.0 s before, and 1.2 to 1.5 s after. What is left comes in the 3 s after the store returns, and is spent past the door.

A busy object's batches were sized by the ping's wall time, which on a full node is long whatever the batch. They now go by the process's CPU time, and aim at 30 ms (a0803bf). Neither has a figure of its own.
Sizing them by the mean cost of a call was built and dropped, since 24 seat maps in one process would then queue 0.7 s.

## What is left

- Nothing here has run with 100 real nodes.
- Calls to KV, R2, queues and D1 take no credit. Their objects keep their own limits.
- A hot object's neighbours in its process wait for one batch: 30 ms, or 8 calls. Only a process of its own would end that.
- The door can't tell which object a request will call. So on a node whose processors are full, the other requests of a hot object's function wait with its crowd, if their paths begin alike.

## A hold that was too short

Holding a turn by its tenant's weight took it that tenants' code is what fills a node. After a whole cluster's restart, with three nodes and their clients on four cores, no tenant weighed much, so retries kept their turns only briefly.
Both tests of such a restart failed, and in one the objects were back only after 42 and 51 s. These are the seconds from each kill until objects served, with one change at a time switched off, on a less busy machine:

| Switched off | Seconds |
| --- | --- |
| Nothing | 13.4; 13.6 |
| Grants in shared memory | 13.5; 16.6; 14.6; 15.6 |
| The hold by weight | 11.6; 12.2; 9.3; 12.8 |

The old hold starves a tenant that only waits. So whatever part of a full node the tenants' processes don't explain was added to every tenant's weight (c1ebf81). That broke other tests, and was taken out again.
These are the passes, leaving out runs beside builds:

| Hold | The two restarts | `down_for_a_minute` | `shards_leave_each_region…` |
| --- | --- | --- | --- |
| By weight | 4 of 7 | 2 of 2 | 2 of 2 |
| With half of the unexplained part | 2 of 2 | 0 of 1 | 1 of 1 |
| With all of it | 10 of 11 | 1 of 3 | 0 of 2 |

**None is right.** The short hold risks a slow recovery under retries, which is the worse fault, and the long ones make a stateless request take 1.3 to 1.5 s. [A later trace](retries-after-an-outage.md) found three causes, of which the hold was one.
