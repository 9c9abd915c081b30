# Open: a hand-over cuts work that waits for a call which it holds

**Found by** model testers of [awaited calls](../awaited-calls.md).

**How it shows.** A payment waits for a webhook, a socket's reply or a call from a service's own `waitUntil`. A deploy or a move holds that call, cuts the payment after 8 s, and logs it.
The same happens if the payment waits at a reserved object, or behind an earlier hand-over.

**Cause.** Nothing tells that call from a new order, and new orders would keep the work from ever ending.

In [a deploy](../leaving-one-by-one.md) or [a move](../stragglers.md), an object now serves on while it has work. What follows still holds for the last 8 s of either, and for a move that holds calls.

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
- Lift a reservation 1 s before the cut, and let none of that object's calls in from then on. On paper this saves one cart's payments. But carts that share a desk are cut at different times: a later one would either lose its calls back for seconds, or get all the desk's held orders just before its own cut.
- Have a deploy wait until its tenant's earlier deploys have closed their old code. `long_payments_outlast_hand_overs_that_follow_each_other` shows that this order cuts nothing. It would put off a fix by up to 38 s, and does nothing for a deploy that meets a move.
- Mark the calls that descend from a new outside call, in the glue's async context, and hold only those. No object would then need reserving, unless such a call holds a lock.

**Expected failures.** `objects::neighbours::work_that_waits_for_a_call_from_outside_outlasts_a_deploy`, `calls::lobbies::work_that_waits_for_a_sockets_reply_outlasts_a_deploy`,
and in `objects::chains`, `long_payments_outlast_hand_overs_that_overlap` and the three whose names begin with `payments_that_wait_for_webhooks`.

Those four once passed on any logged cut. Each now needs an unpaid order, and fails on an order that is lost, paid twice or refused otherwise, or on a cut with another cause.
The test of overlaps had payments of 11 s, which the 8 s cut with no overlap at all. They now take 6.5 s, and `long_payments_outlast_hand_overs_that_follow_each_other` shows that they pass without one.

## An expected failure that did not show

In one run of CI, the test of the desk had every order paid and logged no cut. It then showed in all of 70 runs here, so we have not seen that run's cause. The test left two things to chance.

| Chance | Evidence | Now |
| --- | --- | --- |
| Its webhooks came from a service's own `waitUntil`. Those pass a reservation whenever that service is answering an awaited call | Read. It would leave no line in the log, as in CI | The test sends the webhook from outside, once it has seen the desk hold an order |
| The cut ends the reservation, so a held webhook can complete its payment before the cart is reset | Seen with tracing. The cut is still logged | The payment has 2 s left after its webhook |

The two other tests of webhooks send half of theirs from outside. Two more expected failures needed a deploy to land within seconds.
The unawaited call of `a_deploy_sees_an_unawaited_call_at_an_old_date_and_in_any_facet` and the job of `a_job_that_keeps_ordering_has_its_last_orders_paid_through_a_slow_bank` now outlast any deploy.
That job's payments take 2.5 s where they took 0.5 s, since the two hand-overs may begin 2 s apart. At most two payments' time of orders may be unpaid, as before.
The bug of overlaps is itself a window: the second hand-over must begin about 1.5 to 5 s after the first. Its test aims at 3 s.
