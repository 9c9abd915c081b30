# Open: a hand-over cuts work that waits for a call which it holds

**Found by** model testers of [awaited calls](../awaited-calls.md).

**How it shows.** A payment waits for a webhook, a socket's reply or a call from a service's own `waitUntil`. A deploy or a move holds that call, cuts the payment after 8 s, and logs it.
The same happens if the payment waits at a reserved object, or behind an earlier hand-over.

**Cause.** Nothing tells that call from a new order, and new orders would keep the work from ever ending.

## The attempt

Commit 02152038 has a *sieve*, which we took back.

- Promised work renewed the hand-over's 8 s, up to 38 s in all.
- Held calls were sorted by topic: an RPC's method, or a `fetch`'s method and path.
- After the first 8 s, whenever the work had stopped shrinking, one topic was let in for 0.2 s. The work was counted before and after.
- A topic that added none got a turn every 0.8 s. One that added some waited longer, and got no turn after 19 s.

It passed our tests of webhooks among new orders, and of overlapping deploys. We had reasoned that it could lose nothing new, since it began only where work used to be cut. That was wrong: what it lets in is new, and is confirmed.
A model tester of hand-overs found this:

| One object has long work, and clients bring | 0.4.0 | With the sieve |
| --- | --- | --- |
| Orders with 28 s of work, to a neighbour in a drain | All 38 are paid, and the long work is cut | 9 of 137 are confirmed and never paid |
| Edits that a timer saves 2 s later | All 38 are saved | 38 of 43 |
| Calls and streams of 6 s | They wait, and succeed | 3 of each are cut |
| Orders, while the work is endless | A stall of 8 s | 35 s. At 110 a second, 1,987 get 503 |

**Why.** A count of promised work misses timers, streams and slow calls, so those looked harmless. Nothing knows how long a call's work will take, so any call that is let in late may outlast the end. And all who move with an object paid for its wait.

## Left to try

- Renew the time only for work from before the hold, and let nothing in. That would cure the overlaps alone, with stalls of up to 30 s.
- Let calls in only to an object whose own work has stood still. It has the same fault, for that object's new orders.
- For a reserved object alone: lift its reservation when it has made no call for a second, and hold its calls instead. Its webhooks would then pass, but work that calls back later would be cut.
- Mark the calls that descend from a new outside call, in the glue's async context, and hold only those. No object would then need reserving, unless such a call holds a lock.

**Expected failures.** `objects::neighbours::work_that_waits_for_a_call_from_outside_outlasts_a_deploy`, `calls::lobbies::work_that_waits_for_a_sockets_reply_outlasts_a_deploy`,
and in `objects::chains`, `long_payments_outlast_hand_overs_that_overlap` and the three whose names begin with `payments_that_wait_for_webhooks`.

Those four once passed on any logged cut. Each now needs an unpaid order, and fails on an order that is lost, paid twice or refused otherwise, or on a cut with another cause.
The test of overlaps had payments of 11 s, which the 8 s cut with no overlap at all. They now take 6.5 s, and `long_payments_outlast_hand_overs_that_follow_each_other` shows that they pass without one.
