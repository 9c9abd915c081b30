# Admission by processor use

The door has [one limit for the node](#one-limit-for-the-node), and the sections before that one are about the lane for each function that it replaced. Its queues have since become [one](one-queue.md).

## The problem

At ten times the load, goodput must stay above 80% of peak. But for 3 to 4 seconds of every failover a third of a small cluster's
requests hang, and the rest must not notice. Both look the same from the door: requests in progress pile up.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| A fixed limit on requests in progress | 1,000 requests/s with a third stalled for 4 s is 1,300 in progress. A limit that allows that is 6 s of queue for a function that serves 200 a second |
| A limit that follows latency (Vegas, gradient) | We don't know a function's natural latency. A slow upstream, or a store outage, would look like overload, and we would shed requests that cost us nothing |
| Shed when the quickest request in a window is slow (CoDel) | The same, when every request calls the upstream |
| **A limit that falls only while the node's processors are full** | Chosen. Waiting costs no processor, so it is never taken for overload |

One object's thread can be full while the node has processors to spare. The per-object limit covers that.

Two refinements matter. A request stops counting after a *hold*, so that stalled ones can't fill the limit on a machine that
something else has made busy. And a queue is allowed to be long for a second, for bursts, and is then cut to a quarter of a second
of work.

## What failed

The first hold was four times the quickest recent answer, and at least 250 ms. With a limit of 64 that admits 256 requests a
second however slow they get. The overload test, with the whole cluster on two cores, could serve about 210 a second on each
node. So the limit never bit, the queue moved into the object processes, 24,000 attempts timed out at the client, and goodput was
75% of peak. Waiters also waited up to 2 s, which was exactly the client's timeout, so we ran requests whose clients had just left.
The hold is now at least 1 s while the processors are full, and the wait at most 1.2 s.

That ended the timeouts, and goodput stayed at 75% (717 of 956 a second). The nodes were now refusing 9,800 attempts a second
for 3,800 new requests, since every client came back after `Retry-After: 1`, and refusing is work too. `Retry-After` is now the
time that one second's refusals would take to serve, from 1 to 4 s. Refusals fell to 3,100 a second and goodput rose to 97% (840
of 863). Each figure is one run of a debug build on a busy machine. The test's clients give up after 3 s, so most now leave at
their first refusal; patient ones would return a quarter as often.

"Full" at first counted every program on the node's processors. On a machine that other work had filled, requests stuck on a failed
store or a dead owner used up their function's lane, and its stateless requests were refused along with them. Now the node and its
runtimes must also be using a tenth of the processors. One run each, beside 32 busy loops at niceness 19 on 32 cores (and, before,
a four-job build at the same niceness):

| Slowest stateless request | Before | After |
| --- | --- | --- |
| `store::down_for_a_minute` | 21 s | 26 ms |
| `store::silent_and_then_late_with_everything` | 11 s | 103 ms |
| `coordinators::the_leader_and_an_owner_die_together` | 1.4 s | 154 ms |

The tenth is a guess, not tuned. A node that other programs squeeze below it sheds nothing at the door, and is left with the limits
for each tenant and each object. One that is above it on a full machine can still fill a lane with stuck requests.

Admission did nothing against the cold-start storm in group-size.md. A thousand lanes with one request each are all within their
limits. That needed a bound on the starts themselves.

## Fairness, cold crowds and many functions (144f8d7)

| Fault | Change |
| --- | --- |
| A cut queue lost its oldest waiters, and a buyer who came back was as new as any | It loses its latest. Those who return are served by when they first came |
| Serving only by seniority would keep new buyers behind a spike's whole backlog | New and returning requests take turns |
| A queue that stood for a second was cut, so 512 clients at a cold function were refused | Only a queue that keeps growing is cut short. Three cold nodes on three cores then refused none of 9,900 requests from 512 clients, against 1,024 attempts before (one run each) |
| A hundred busy functions could each run 64 requests | While the processors are full they share 128 a core |
| A node that was shedding paid a hop for each refusal | Each such refusal lowers a limit at the sender, which then queues and refuses in its place |

The last two rest on unit tests and reasoning, and have not been measured.

A spike of 4,000 buyers a second for 20 s, who retried for 30 s, then made 568,000 refusals in 45 s on three cores. Answers fell from
about 1,000 a second to under 100, and had not recovered 17 s after it. Other programs took an unknown part of those cores, and about 60% in
a second run, which was worse. There the nodes used up to three times the CPU of their functions, 63% of it in our own code, with no hot spot.
Earlier tests had missed this because their clients gave up after 3 s. Patient ones all came back every 4 s, the most that `Retry-After` could be.

So `Retry-After` now grows by 2 s a second, up to 20 s, while more than two requests are refused for each that is served.

A request for a function that is shedding is also refused before its `cf` object and headers are made.

One more run of that spike, with both changes and about 2.3 of the three cores, made 171,000 refusals. Samples of its answers a second were 464 and 54 in the first
seven seconds, and then 674 to 1,898. So it no longer collapses for good, but it is not back to normal within 5 s: 17 s after the spike, new requests still
had about 0.6 failed attempts each, and a refused one waited 20 s. The likely cause is that a node knows only the failures that it saw, so a buyer who returns
by another node counts as new.

The tenfold spike test failed in its one run with eaf1cda: 246 answers a second against a peak of 615, with no wrong answer. The machine's load average was
95 to 145 on 32 cores, and its two cores were shared, so the run can't tell the door's part from the machine's.

## Popular reads all looked like returners

On calmer cores the test still failed, at 69% and 75% of the peak against a limit of 80. It passed once, when other work had lowered the peak. In the spike 21 to 22% of
answers were writes, against 16% of requests. One client address and one URL make one fingerprint, so every read of a seat map counted as returning, and every write to a new cart as new.
The two kinds take turns, which served the costly requests out of proportion.

A request now counts as returning only if its fingerprint has not failed for half a second (65c1a22). With that change alone, three runs side by side gave 109%, 107% and 121%
of peaks of 1,174 to 1,255 a second. That is more than the mix explains, and the runs before and after did not alternate, so some of it may be the machine's noise.

## A spike on every function at once

The door was built and tested for a spike on one function. With one shop on three nodes of one core, 12,000 requests a second for 30 s after 900, and clients with 15 s of patience,
latency was normal within 2 s of the spike's end. That is partly because `Retry-After` had outgrown their patience, so they had left.

With 150 shops and 7,000 a second after 700, it is not. The nodes refuse almost nothing, clients time out, and new requests are slow for 20 to 28 s afterwards. The listening sockets showed why: their backlogs were full, at 4,096.
The node is one thread among 50 busy ones, and gets a quarter of its core. So the queue stands in front of the door, and each client that times out connects again. Each row is one run of 5,000 connections with
a timeout of 2 s, on a machine with a load average of 50 to 170.

| Change | Refusals | Timeouts | Writes saved in the whole run, of about 39,500 |
| --- | --- | --- | --- |
| None (three runs) | 1 to 4,462 | 93,000 to 99,000 | 11,700 to 12,400 |
| A least share and queue of 3 for each function, not 8 and 16 | 2,318 | 102,000 | 12,700 |
| Accepting 32 connections in a row. The queue moved to sockets that were not read | 2,085 | 98,000 | 10,500 |
| Runtimes at niceness 19 | 138,623 | 65,000 | 8,000 |
| Both of the last two | 210,563 | 51,000 | 7,800 |

So the node can be made to see its queue, and then refusing takes the core from serving. None of these was kept. What is missing is a refusal that costs far less than a connection and a parsed request.

A store outage of 30 s at 700 a second recovers as slowly if clients keep trying for 30 s: 18 s, since their backlog is served with what the cores have to spare. With 15 s of patience it took 5 s.
During the outage every function also starts a second process, to run apart.

## One limit for the node

We had guessed that refusals cost too much. They were not the fault. Each function could keep 8 requests running, so fifty functions kept fifty processes runnable, and the node never got
far enough ahead of them to see a queue. With few requests inside, the processes run dry and the node gets the core. But it must also be able to take in more than the limit in one round of
its tasks. That is why each half had failed by itself.

Three nodes of 2 cores had 150 shops, and 1,000 requests a second became 20,000 for 30 s. Each row is one run. Compilers shared the machine, and its speed varied about twofold,
so only large differences mean anything.

| Build | Answers a second in the spike | Timeouts | Retries after it end in |
| --- | --- | --- | --- |
| One limit of 24 a core, shared among tenants; refusal where a request comes in (adeff9e) | 1,444 | Not recorded; hardly anything was refused | Over 15 s |
| Also accepting 32 connections in a row (e32086b) | 1,173 | 833 | 3 s |
| That, with a limit of 64 a core | 1,982 | 93,338 | Over 8 s |
| That, with 24 and under `SCHED_BATCH` | 1,333 | 809 | 3 s |
| Also accepting 512 in a row, and 8 turns in a row for a function (b256dc2) | 1,437 | 0 | 3 s |
| That, with a limit of 48 and a wait of 0.4 s | 1,182 | 4,402 | 3 s |

The third row's queue was in front of the door again: 32 connections a round could not fill that limit. In the last, the nodes went from 153 processes to 292, and we take it that a node which answered late was
passed over. So a function that is being refused now gets no second process on a full node (5620bd6). The gains of `SCHED_BATCH` (ab41dc0) and of the turns in a row are within the noise.

**Refusal where a request comes in.** The lane to another node let 8 requests through at a time, which limits nothing when each is refused at once. Now an answer earns its function 1.125 credits,
and a request spends one. We rejected a probability of refusal on paper, since it climbs back only slowly after a spike.

**`Retry-After`.** Nine tenths of a tenfold spike can never be served, and only the node that refused a buyer knows that it is returning. So no order in a queue can keep that crowd from new
requests. Each refused client is instead given the time that those before it need. That is half of the quick recovery: the load tool's clients leave when it passes their 30 s. More patient ones
would come back as a second, lower spike.

**What broke.** The credits closed a whole function, so with the store down on a full machine its health checks took 3 s. Stateless paths now have their own queue and credits (9ffe546).

The old door (aefff37) and the new (5620bd6) then took turns, but for the first runs of the spike and the restart, which were minutes apart. The new build also has that hour's changes to moves and to a new leader's wait for dead nodes.

| | Old | New |
| --- | --- | --- |
| Spike: answers a second | 2,413; 4,246; 2,943 | 2,246; 3,345; 2,821 |
| Spike: timeouts | 130,000 to 147,000 | 2,700 to 4,400 |
| Spike: retries after it end in | Over 12 s in each, when the run ended | 2; 3; 3 s |
| Spike: a quiet tenant's longest stall | 10.7; 7.1; 6.3 s | 0.63; 0.54; 0.33 s |
| Spike: the median seat map's longest stall of writes | 10.9; 14.5 s | 3.1; 2.2; 2.4 s |
| A store outage of 30 s: retries after it end in | 12; 14; 9 s | 7; 3; 6 s |
| Every process restarted: longest stall | 39.5; 18.1; 13.5 s | 11.0; 14.0; 10.6 s |
| Cold at 2,000 a second: longest stall; retries end in | 15.7 s; 19 s | 10.1 s; 25 s |

The new door answers 4 to 21% fewer in the spike. The old one left the crowd unread in the kernel, which costs nothing, and served mostly the hottest shops, which are the cheapest.

Still wrong: during an outage, and while shards have no owner, every function starts a process to run apart, and timed-out attempts keep the cores about 80% busy. And a quiet shop's writes are
refused at random with its reads, so some seat maps see none for over 5 s.
