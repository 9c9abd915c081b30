# Running a quiet function in one place

## The problem

With 100 functions a node, 0.2.1 spent three to four times what stock workerd does on a request ([many-tenants.md](many-tenants.md)). A
function gets a few requests a second, so every process that a request wakes is cold, and it woke two workerds and up to three nodes,
most of them several times. The profile was flat. Only crossings could be saved.

[native-calls.md](native-calls.md) had rejected native calls: they slowed one hot object, and let a handler reset objects. The first
doesn't apply to quiet functions. The second is the price, and is paid once, since the function then runs apart.

## Each step by itself

One node of 4 cores, 100 shops, 335 requests a second, 15 s after a short warm-up. The five variants ran at once on separate cores,
which rotated between three rounds. Builds filled the rest of the machine, so latencies mean little. The switches are in 10e74ba.

| Step, each on top of the last | CPU µs a request | Its gain | Write p50 ms | Puts/s | MB |
| --- | --- | --- | --- | --- | --- |
| Apart | 3,713; 3,845; 4,106 | | 26; 16; 15 | 135 | 2,750 |
| Handlers in the objects' process, with one gate on all of it | 3,395; 3,570; 3,662 | 7–11% | 26; 16; 14 | 130 | 1,650 |
| No gate between two ends in that process | 3,312; 3,488; 3,545 | 2–3% | 19; 12; 11 | 100 | 1,650 |
| Native calls | 2,323; 2,344; 2,445 | 30–33% | 14; 10; 8 | 80 | 1,635 |
| Asking a quiet process whether it is sound every 10 s, not twice a second | 1,955; 2,036; 2,132 | 13–16% | 13; 9; 8 | 78 | 1,585 |

That is 0.52–0.53 of the CPU. [Huge pages](huge-pages.md) then took another 11%.

The last step was a surprise. The check looked free, and was at one busy process. At 100 quiet ones it was 200 wake-ups a second beside
335 requests, at about 0.6 ms each: **waking a cold workerd costs half a request, whatever it is asked.** The check exists because workerd
replaces an isolate that runs out of memory without a word. Running out takes computing, so it is now sent after 30 ms of CPU, after a
5xx, and behind every batch of orders.

## One isolate, or two

The first sketch had two workers in the process, to keep handlers' globals apart from objects'. On stock workerd that costs 15% more
memory. It also makes two kinds of object process, so objects would have to move at each switch of mode, and the table of grants would
have to be kept in two isolates. We did not build it.

With one isolate every object process can take requests at no cost, and **the mode is only a choice of where to send each request.** A native
call is a shortcut, chosen call by call, to an object that is granted to the process. So there is no hand-over between modes to get wrong,
a share of requests can spill while the process is busy, and a test can flip a coin for each request (`--together-percent 50`). Code that
needs separate globals already fails under `wrangler dev`.

## What had to be settled

| Schedule | Answer |
| --- | --- |
| A cart calls the seat map natively, writes nothing and answers | From before the first native call, every output waits for all of the process's commits. The flaw `own-commits-only` shows the early answer |
| A native call overtakes one that is going through the node | A stub with a relayed call outstanding stays relayed. So does a `fetch` after an unanswered native RPC, and the reverse, which workerd may reorder |
| A method is read from a stub, the grant ends, and the method is called | The way is chosen when it is called |
| A move begins during native calls | Requests wait at their group's door, as outside calls do at a shard's. The revocation fails while native calls run, and is forced after the usual 0.4 s. Their errors are then marked retryable |
| A deploy, while a request runs in the old process | The process stays until its requests and `waitUntil` work end. Native calls stop, and its objects leave one by one. That order is queued when the node applies the catalog, and the deploy's answer doesn't wait for it: it is ahead by the round trips through the leader, not by construction |
| Native calls pass no admission | Past 256 at once they are relayed, and the node turns them off for an object that it has 512 calls on. We missed the second at first, and the test of a flooded object found it |
| An object is granted, a native call makes an instance, and the node aborts that as a stray | Native calls begin only once the node's own first call has made an instance. We missed this, and a recorded run found it: 28 calls in 450,000 failed, and not as retryable |
| A handler exhausts the heap, and the next request meets an isolate with no grants | A 5xx is returned only after a check |
| A WebSocket to an object is made natively, and the node takes the object for idle | Upgrades are always relayed |

## Requests that need no object

The fault tests require `/health` of the shop to answer within a second while the store is down or an owner is cut off. Together, it
would wait behind the process's gate, or on a paused node. Sending *new* requests apart once the gate is stuck leaves those that are
already inside.

| Option | Why not |
| --- | --- |
| Let an answer skip the gate if its own request called no object | Globals carry what other requests have heard |
| Hold a native result until it is saved, so that handlers need no gate | JavaScript can't hold workerd's output gate, and streams and callbacks would go round a wrapper |
| Run a stuck request again in a process whose calls all hang | It repeats a handler, and loses its `waitUntil` work |
| Run together only on busy nodes | The tests would pass, and the promise would fail under the load that it is for |
| Learn in the stateless process which paths call objects | Every function would start two processes, and overlapping requests hide who called |
| **Start together, and learn which paths don't** | Chosen. If no call was made by anyone while a request ran, it made none. That is exact. At first one sighting was enough, so one cached answer sent a hot path apart for good; now most must agree |

What remains exposed is the first request of each shape. A function with mixed paths has two processes on its node, as before.

Two fault tests then caught that, with a health check that took 1.2 s and one that took 2.0 s against a limit of 1.

| Case | Change |
| --- | --- |
| Each node had to see the path for itself, so one that hadn't sent it to an owner that was cut off | The owner names one stateless shape in each forwarded answer. Object traffic is the larger part, so all nodes know soon after the owner does |
| With `--together-percent 50`, requests that ran apart counted against the path, whose score then wandered around zero | They no longer count |
| A first request came in the second before the log counted as stuck | From the first failed put, a shape runs together only if it is known to call objects |

Letting an answer that made no call skip the gate was rejected. A handler can await another request's call through a global promise, and would then
show an unsaved write. A first request is still exposed for as long as a silent store takes to be noticed.

### Offering a request first

The audit on 28 machines then lost four stateless requests with nodes that they had been forwarded to. They had been there for 0.2 to 1.2 s, though they needed a millisecond. They were
forwarded at all because a node's hundred object processes counted against the 32 that it may start for its own visitors, or because their node had not seen the path.

| Option | Verdict |
| --- | --- |
| Send a lost GET again | It may have run. At most once is an invariant |
| Never forward a stateless request | 300 nodes can't each run 30,000 functions |
| Run unknown paths apart | Every function would start two processes |
| **Offer it first, and count stateless processes by themselves** | Chosen (204d309). An offer runs nothing, so all the waiting is done on it |

A request is now exposed only while it runs. The reply to an offer also says what the path needs, so a stateless path runs together once for each version, not once for each node. The price is one more small
round trip for each forwarded request that is not known to call objects, which we have not measured. In a large cluster most of those already asked first.

## A request that outlasts a hold

A request that kept calling through a drain could lose a call. The hold waited 0.4 s for it, but did not stop its native calls, and its relayed ones passed for an object's.
We read the failure as a call in one object that needs another, which has already left. A deploy passed the same test. Since 9846dd3 handlers' calls come through the node
during a hold, marked as outside ones. The test failed before, and then passed nine times of nine.

## A stateless path's first request

The short audit failed once on it. A node's puts were held, and it died 1.4 s later. A first request on a stateless path had gone there about 0.14 s into that, waited at the gate, and got 502.
Such requests stayed out of the objects' process only once a put had failed or was overdue. They now do so once the oldest batch is 0.1 s late. That narrows the window and does not close it:
learning a path's need from a request that runs apart would.

## Turned off

The mechanism is gone: 30e569b is the last commit that has it, behind the hidden switch `--together-percent`. Two model testers found five breaches in their first twenty minutes, each with a
control that passed at 0: see [the bug](bugs/running-together-cuts-streams.md). What that costs, with `cargo xtask bench many-tenants --rate 1500 --short --seconds 20 --no-floor` on an idle
machine of 32 cores, three runs of each in turn. The later commit has the other fixes of that day too.

| | CPU µs a request | Write p50 ms | Write p99 ms | MB a node | Puts/s |
| --- | --- | --- | --- | --- | --- |
| On (5b15cdb) | 2,148; 1,884; 1,913 | 8.5; 7.1; 7.3 | 25; 18; 18 | 1,853 | 310; 314; 308 |
| Off (d863800) | 3,443; 3,531; 3,331 | 14.2; 14.6; 14.5 | 38; 57; 38 | 3,289 | 535; 563; 490 |

With the switch on, a request ran together if its function gets under 1,000 requests a second in the region, its tenant's group is whole, its path is not known to be
stateless, and the objects' process has under 64 requests and is under three quarters busy. A function whose handler ended that process stays apart for ten minutes.

Before it could come back, the node would have to see the streams and stubs that come of a native call, a cut in workerd's in-process pipe would have to
reach the reader as an error, and a stuck object would have to leave without its process being killed. We know of no way to do the last in stock workerd.

Deleting it took out about 2,000 lines: the learning of paths, the second socket of an object process, the gate on a whole process, and the
hand-over's `Close` order, which could fail and be asked again. Without native calls that order is the same as `Revoke`. The tests that went
with it were those of the switch itself, and the second runs of others with the switch on. Each assertion about the default was kept. Offers
stay, since they also keep a forwarded request from being lost with a silent node.

## Not done

- A new object's first call is still relayed out and back, after an order that grants it, and another order ends the grant. That is about
  three wake-ups for each cart. Granting in the answer to the first call would race with the revocation, which takes another connection.
- Several of a tenant's functions in one process: see [huge-pages.md](huge-pages.md).
