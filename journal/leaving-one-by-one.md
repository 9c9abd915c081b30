# Objects that leave one by one

## The problem

In a deploy, an object's first call began a hand-over that held all calls from outside, and cut its work after 8 s. A payment that waited for a webhook was waiting for a held call, so it stalled its buyers and was then lost.
A slow call or a stream got 0.4 s. And if one object kept the old process alive, every idle object in it was aborted, at over a millisecond each.
[A sieve that guessed which calls to let in](bugs/hand-over-holds-a-webhook.md) had lost more than it saved.

## The design

Nothing can tell a webhook from a new order. So an object with work serves both, and holds calls only *on trial*: where a hand-over would have to cut, it is called off. docs/internals/objects.md has the steps.

| Question | Answer | Why |
| --- | --- | --- |
| Does an idle object serve on too? | No. Its first call moves it | An order that it took at second 29 would have 9 s for its work |
| When is a long hold worth it? | After three rounds with no free moment, for twice the longest | A round is how long this object's work takes. Work that waits for a call can't end its round, so it earns no hold |
| What ends back-to-back alarms? | Each look pauses the next alarm for a second, unless promised work may need it | Moves already had that order. No call is held |
| What of a process that is stuck? | A trial is called off only once the process has answered a look. After 8 s without one it is forced | Its callers would wait for that process anyway, and a deploy may be the fix for its loop |
| And `[onHibernate]`? | A trial that has started it is forced | Otherwise a slow hook and a chatty socket would use up its ten runs |
| What of timers and plain sockets? | As before: 0.4 s once the object is wanted | A `setInterval` would make every deploy take 30 s, and be cut all the same |
| When do objects begin to leave? | Once the new version's process has started | Their calls waited for that start |

`Retirement` is gone, with its five durations and the emptying of a process. A process now ends when no object needs it. The departure brings more durations than that, mostly for polling, and no existing one has yet gone from the move.

### Options

A rough model of one object's timing, with 100 seeds and no restore, compared three rules before anything was built.

| Load | First idle moment | Hold at once | Try, serve, force |
| --- | --- | --- | --- |
| A seat map | Left after 30 s | 45 ms | 45 ms |
| One awaited webhook | No cut | Always cut | No cut |
| Overlapping payments of 2 s | 31 s | 1.6 s | 3.3 s |
| Endless webhooks | Cut in 96 | Always cut | Always cut |

We built the third, but not its last step. That forced the object once its first work had ended, which cuts the second of two orders that overlap. Trials cost a slower deploy instead: about four times the length of work that never pauses.

We also tried keeping the files of any departing object that has callers, to spare its restore. It gained nothing that we could see, below, and is not in this history.

## How it could break a promise

| Danger | Why it doesn't |
| --- | --- |
| A call reaches old code after the deploy has returned | Outdated code takes a call only while its object is *ajar*, and the deploy waits for that. It is closed under the lock that admits calls, and never reopened |
| The owner can't be asked, so the deploy returns after 42 s | The owner has the change by then, and its own deadline is 30 s and 8. Calls no longer check that themselves, so a node that is paused just as it hears, and keeps its shards for want of a leader, would serve old code for 30 s more. We did not test that |
| A hand-over is called off after its revocation | It stops being a trial with its first cut or revocation. The simulation checks it |
| Holds that are called off use up an alarm's retries | An alarm now waits where it was refused, while its object has promised work, and none is stopped while a trial has calls open |
| A process ends under an idle object's alarm | The object leaves half way to it, and the process is asked about due alarms before it ends |
| A move meets a trial | The trial becomes forced, with its first deadline. We found by reading that a hand-over which was called off just as a move joined it would have served on; it now leaves again |
| An object's version differs between owners | It is a hash of its id. A node of 0.5.0 runs all objects on the larger share, so during an upgrade one may change as it moves |
| The gate, the fence, one process, at most once | Only the time at which a hand-over begins has changed |

## Measured

`cargo xtask bench deploy --rate 2800`, with a warm-up of 36 s, on an idle machine of 32 AMD EPYC cores: three nodes of three cores, MinIO, and release builds in turn. One shop has 24 seat maps.
That gave about 7,000 open objects, and the busiest node used 45 to 57% of its cores, which is less than the 10,000 and 70% that we aimed at. The benchmark's defaults were raised for that afterwards, and have not been run. Each cell has both runs. No answer was wrong.

| | 6313473 | One by one | And keeping files |
| --- | --- | --- | --- |
| **The shop alone** | | | |
| Longest request before the deploy, ms | 145; 152 | 182; 143 | 164; 158 |
| Longest request in the next 10 s, ms | 401; 696 | 414; 455 | 406; 324 |
| Write p99 in those, ms | 154; 508 | 258; 209 | 256; 199 |
| The deploy returned after, s | 0.25; 0.48 | 0.58; 0.24 | 0.26; 0.32 |
| **With 120 payments, webhooks, alarms and streams of 4 s** | | | |
| Longest request to the shop, ms | 4,456; 1,016 | 291; 256 | 373; 274 |
| Write p99, ms | 3,867; 664 | 178; 135 | 150; 162 |
| Failed attempts at the shop | 632; 0 | 0; 0 | 0; 0 |
| Longest call to an object with a job, ms | 8,787; 8,113 | 237; 214 | 202; 206 |
| Failed calls to those | 7; 9 | 0; 0 | 0; 0 |
| Jobs cut | 16; 17 | 0; 0 | 0; 0 |
| The deploy returned after, s | 8.3; 8.4 | 4.4; 4.2 | 4.3; 4.2 |

**The aim of 250 ms is missed.** Work is no longer cut, and no longer slows its neighbours, but a plain deploy gained little. These are whole requests, which may wait for a new handler, a cart and a seat map in turn, and whose worst was 150 ms with no deploy.
The shop does better *with* work in flight. We guess that this is because its old process then stays: seat maps and carts come over in turn, and nothing is reaped beside two cold processes. We have not traced it, or timed the changes one by one.

## What is still cut

- Orders that each wait for a webhook, and overlap for 30 s. The last ones are cut, and any trial before that stalls the object for nothing.
- Work that never pauses and needs more than 8 s, which includes waiting for another object's hold. Payments of 6.5 s through two functions, deployed 3 s apart, were cut in the one run that we made. Both functions' trials began within 2 s, so each let the other's calls in. A trial that lets in only earlier callers might cure that, and is not built.
- Timers, once their object is wanted.

## Strategies and shares

Wrangler 4.177 sends `{mode: "deferred", max_delay: 300}` for a config that says nothing, with an upload or with a deployment. Its source leaves no way to tell that from a user's own 300, so both get our default.
[Cloudflare](https://developers.cloudflare.com/durable-objects/deployments/durable-objects-code-updates/) then lets an object keep its code until it hibernates. We do that only for another delay, since a deploy's success would otherwise stop meaning that its code runs.
`immediate` keeps the 8 s for promised work, which Cloudflare does not give.

An object's draw goes through the function that picks a request's version, which already kept a growing share's numbers. That is [Cloudflare's promise](https://developers.cloudflare.com/workers/versions-and-deployments/gradual-deployments/with-durable-objects/) too.

## Unfinished work in a shop that has none

In a collapse on 100 machines, moves logged unfinished work for 276 of the ticket shop's objects, though it never calls `waitUntil`. We ran 6313473 on three nodes of one core, and drained one.

| Requests a second | Busy loops on that node's core | Objects logged |
| --- | --- | --- |
| 400; 1,500 | None | 0; 0 |
| 1,200 | 10 | 42 |
| 1,200 | 30 | 293 |

So it takes a starved node. But 304 of the 335 were on the *other* nodes, in splits that the slowness set off, with background work and no call. They came in bursts, most of them 2.1 to 2.5 s into a hold, and the clients give an attempt 2 s.
We infer that these are carts whose buyer has left while their call to a seat map on the starved node is unanswered. With its caller gone, that call is background work, and gets 0.4 s. The line is true, and the shop's idempotency keys repair the cut.
Sixteen came at the hold's 8 s, on the starved node, and four of those still had calls. An object whose look is unanswered by then is taken to have work. Nothing was changed for this.

## For moves

`Departure` and the trial know nothing of versions. They need a deadline, and `Grant::send_off` to start them. An instance that stays behind a move can be sent off in the same way, with three differences:
a move's stake must not force its trial, `has_promised_calls` and `time_for_work` must not depend on owning the shard, and a closed object has to be stopped or forgotten at once, since its process doesn't end.
Moves are unchanged so far. To serve on in a group's hold would keep all of that group waiting.
