# Where a handler runs

## The problem

On 100 machines of 4 cores, 6313473 showed four things about handlers. Each figure is one run.

- At 50,000 requests a second the region collapsed. Processes rose from 288 to 438 a node, 71,867 starts were refused, and 13% of requests gave up.
- The offer took 4.4 ms of the typical write, and 115 of the slowest 1%.
- Of the slowest writes, 32% had only their handler on the slow machine, and 18% only their entry. Nothing avoided such a machine.
- In an opening, half of the machines had a process for the crowd's handlers after 1.2 s. An entry judged a function's rate by its own last 24 requests, so about 2,400 went to the owner and one other.

## The collapse, traced

We gave 6313473 a counter for each way that a handler's process comes to be started, and ran it in proportion on one idle machine of 32 cores: 24 nodes of one core,
144 tenants, 1,440 shops by Zipf 0.99, and MinIO in memory. A real-time thread took 60% of four nodes' cores. The load went from 2,400 requests a second to a peak for 20 s, and back for 15.
The clients had 60,000 connections, and never ran out.

| During the peak | At 7,500 a second | At 5,500 | 12 nodes of 2 cores, at 7,000 |
| --- | --- | --- | --- |
| Offers that timed out | 4,332 | 4,543 | 0 |
| Offers skipped, since the node had timed out within 3 s | 19,395 | 30,097 | 0 |
| Offers declined for want of a process | 203 | 5,174 | 0 |
| **Starts asked of the entry, since no other node took the request** | **5,451** | **7,966** | 0 |
| Starts at a second choice that owns no object of the function | 625 | 334 | 0 |
| Starts for the function's rate | 76 | 149 | 53 |
| Processes a node: before, after the peak, at the end | 152; 200; 235 | 152; 189; 225 | 230; 241; 245 |
| Starts refused, in the whole run | 2,128 | 7,614 | 0 |
| Answers a second, in steps of 5 s | 4,344; 3,189; 3,682; 4,158 | 3,374; 2,959; 2,706; 3,145 | 5,711; 6,099; 6,023; 6,072 |

The run at 5,500 had already overflowed its queues of starts while it warmed up, and never recovered. The run with no timeouts had no collapse, though it was as far past its capacity.

So the guess was half right. It is not mainly the second home that starts a slow node's functions, but **every entry**. One late answer had the entry pass that node over for 3 s, for all its
functions. With both choices passed over, it started the function itself, which made it late for others. A process stays for five minutes, and an entry runs whatever is warm, so nothing undid that.
Processes went on rising after the load had fallen.

The load tool made it worse in a way of its own. After one failed connection it sends a node nothing until that answers a health check, and over a million attempts failed so.

## The design

| Rule | Why |
| --- | --- |
| A function's sites are the first three nodes in its rank that are not down. A slow node keeps its place | Overflow has nowhere further to go |
| A timeout counts as "down" only if the entry and its region are prompt. Otherwise the entry waits for the answer or for the pings, and then refuses | A swamped entry sees every peer time out |
| All that a node does for a merely slow one is a *favour*. It declines unless it is better off, and starts a process only if it is prompt and is starting nothing else | A start costs about as much as fifty requests |
| If a node has not accepted after 10 ms, the other sites are asked whether they have the function warm | The offer's tail. Letting this start processes would, at one late offer in a hundred, cost a node 5 starts a second |
| The home says when it is crowded, and entries double the homes | It sees 24 of a crowd's requests in 2.4 ms, where an entry needs 240 |
| A node that lags has its handlers, and in a large region its own requests, offered to others first | Half of the slow writes did not need that machine |
| A node is unready for its lag only while the next three on a ring are ready | At most a quarter are out, with no leader |

This deleted the entry's estimate of a function's rate in the whole region, and the homes that it gave.

### Options that were not built

| Option | Why not |
| --- | --- |
| Time a function's last four requests at the entry | One page's parts come within 20 ms on one connection. That would read as 200 a second here, so 20,000 in the region, and give the function 100 homes |
| Always offer to two | Offers are about 6% of a node's CPU, and the second node needs a process too: 100 more on each |
| Let the leader say who is unready | It would not work without one, and a report takes up to 875 ms |
| Forward warm functions in a region of three or four | A third of the objects are on the slow node anyway, and each peer would get half as much again. Four nodes that share a busy machine also differ twofold by chance, and each such request could be lost with a second node |

### The offer stays

The aim was to drop it wherever a silent node would then fail no more requests. We found no such place.

- **When the request needs that node's objects.** The entry can't know that. `/health` needs none, and [guessing by path](running-together.md) was built once and removed.
  Even a request that does need them is saved by its offer if its handler retries, as Cloudflare advises: it runs elsewhere, and outlives the failover.
- **When the node has just answered.** A silent node then takes with it all that is sent while it is trusted. Among 100 nodes a pair exchanges about five requests a second, so trust for
  less than 200 ms would save few offers, and trust for that long would lose over ten times as many requests as are running.
- **Sending the request with the offer, and holding its outputs until the entry confirms.** That still takes a round trip and a half before the first call, and a handler that was sent to two nodes has run twice.

So the typical forwarded request still pays one round trip. For that, the offer now carries the node's delay and its word of a crowd, and is raced against other nodes.

## Figures

These are of "Choose a handler's node by delay, and keep overflow to three nodes", with a switch added for each step, on the same idle machine. That build has the signal of delay, but
neither the door nor the leader goes by it, and objects don't leave slow nodes. The clients don't ask `/ready`, so withdrawing gained nothing here. **Each row is one run,** and no answer was wrong.

### Two slow nodes of twelve

Nodes had 2 cores, and ran 600 shops at 2,400 requests a second. After 32 s a real-time thread took 70% of two nodes' cores. The slow spell is timed for 18 s, from its fourth second.

| Build | Calm: write p50; p99, ms | Slow: write p50; p99 | Writes over 100 ms | Gave up | Starts in the spell |
| --- | --- | --- | --- | --- | --- |
| 6313473 | 14; 28 | 19; over 15,000 | 30.2% | 674 | 131 |
| New, with no racing and no lag | 15; 27 | 16; 352 | 11.5% | 0 | 2 |
| That, with no offers at all | 13; 23 | 14; 283 | 10.0% | 0 | 2 |
| Racing alone | 15; 26 | 17; 16,515 | 29.6% | 262 | 22 |
| Racing, and homes that lag | 13; 23 | 17; 108 | 1.4% | 0 | 105 |
| **All: entries that lag too** | 13; 25 | **14; 56** | **Under 0.05%** | 0 | 108 |

- **Don't read the first and fourth rows as the builds' doing.** In both a slow node was swamped, and the leader moved shards. Each run places tenants anew, and we suppose that those two had a hot shop on a slow node.
  No run with lag switched on was swamped, which may be its merit or luck. The fair comparison is with the second row.
- So with handlers moved and objects left, almost none of the slow writes remained at this load. At 100 machines the owner was the slow one in 48% of them, and that is not measured again.
- Racing alone shows no gain. It diverted 857 requests, but in a run that was swamped. Few functions have a second warm process until a lag has started one.
- The offer costs 1 to 2 ms of the typical write on loopback, which is within the spread of the calm column.
- A slow node's delay was 34 to 57 ms, and the median 2. Only two nodes turned unready, once each. A spell cost about one start for each of the slow nodes' 100 functions.

### The collapse

The run on 24 nodes, with a peak of 7,500 a second.

| | 6313473, traced above | 6313473 | New |
| --- | --- | --- | --- |
| Processes a node: before the peak, after it, at the end | 152; 200; 235 | 151; 199; 233 | 172; 185; 188 |
| Starts in the peak and after it | 2,011 | 1,943 | 387 |
| Starts refused, in the whole run | 2,128 | 2,247 | 43 |
| Answers a second in the peak | 3,189 to 4,344 | 3,471 to 4,871 | 3,108 to 4,715 |
| Gave up: in the peak; from 5 s after it | 41,595; 522 | 39,676; 160 | 37,622; 493 |
| Write p50; p99 before any node was slow, ms | 16; 54 | 15; 44 | **25; 113** |
| The same with four slow nodes | 18; 532 | 16; 201 | 26; 131 |
| Seconds for which the machine's own host kept its cores waiting | 35 | 5 | 42 |

**Overflow no longer starts processes, but the region served no more, and was no sooner well.** We had expected the starts to be most of the loss, and in this rig they are not. The worst node's delay
reached 8 s in the peak and 15 s at the end, so a node lets in far more than it can do. That is the door's to mend. The load tool also failed 1.4 million attempts by itself, as described above, so these rates understate both builds.

The new build was also slower before any node was slow. It had made 140 starts as favours while the cold region warmed up, when nodes lag from their own starts, and had 11 more processes a node. Its host was
busy too. We don't know which of these it was. If it is the favours, a node should not count as lagging while it is starting processes.

### Not measured

How soon a crowd spreads, and how soon a lagging node's work has left it. By the rules both take under 200 ms where processes are warm. Otherwise a crowd waits for one start, and a lag for 0.5 s and one start.
A roll beside 6313473 with forwarded requests was reasoned about, and not run. Nothing here has run on more than one machine.

## How it could break a promise

| Promise | Risk | What holds it |
| --- | --- | --- |
| At most once | Two nodes accept one request | An offer runs nothing. The request is one value, and is moved into one send |
| A request is lost only if it was running | An acceptance grows old while a better one is sought | It is used at once or not at all. A node that was passed over is asked again |
| A drain loses nothing | The same | The same, so the 0.6 s for which a drained node waits still covers it |
| Healthy nodes keep serving | A warm function's request is lost with another node | Only from a node that lags, in a large region. The promise now says so |
| The same | A dead home is noticed late | After 0.6 s as before, unless the region is large and slow. Then it takes about 2 s |
| The same | All nodes turn unready | The ring, and none does while the region is slow |
| A roll | An older node takes a favour for an order to start | It is asked for none. It tells no delay, so it is no witness, and lags only by timing out |
| KV reads follow writes | Requests of one client run on more nodes | News of writes travels with every forwarded request, as before |

No stored file, gate or lease is touched.
