# The signal of delay

## The problem

On 100 virtual machines, 80% of the slowest writes spent most of their time on a machine whose host was taking over a quarter of its cores. Such a node was under half busy by its
own count, while 20 to 40 threads waited for a core. The leader gave the worst one 490 more shards. One full process hides in the same way: it is a quarter of a node of four cores.

Google's Prequal ("Load is not what you should balance", 2024) met the same on shared machines, and chooses servers by probed latency and requests in flight instead of CPU. We take
the probes. We can't take its two measures as they are, since a request's latency here is mostly the store's, and its requests in flight pile up in every failover.

## Options

| Option | Verdict |
| --- | --- |
| Stolen time from `/proc/stat` | It counts in hundredths of a second, says nothing of queues, and misses real-time threads and quotas |
| Pressure stall information | It is for the whole machine or cgroup, so nodes that share one look alike. A thread that wakes on a core which the host has taken is not seen to wait |
| `schedstat` of every thread | The same blind spot, and a file to read for each of hundreds of processes |
| Requests' latency, less their waits for the store | Nobody knows a function's own time, nor its upstream's. An idle node has no samples, so it could never be found well again |
| A timer of tokio's | It is rounded to 1 ms, which is the whole target for one wake-up |
| **A thread that sleeps, and then sends a task; and a probe of each busy process** | Chosen. It meets what work meets, whatever the cause, and needs no load |

Only the last was built.

## The target

Before building it we ran the probe alone, on two cores of a virtual machine with builds beside it. Each row is one run of 4 s. The figures are of windows of 20 samples less the worst, in ms for one wake-up.

| Beside it | A tenth of windows are under | Median | A tenth are over |
| --- | --- | --- | --- |
| Nothing | 0.10 | 0.13 | 0.17 |
| 10 ordinary processes that want 60% of the cores | 0.13 | 0.21 | 0.30 |
| 16, that want 96% | 0.16 | 0.46 | 0.76 |
| 30, that want 180% | 1.10 | 2.06 | 4.76 |
| Real-time threads that take 35% of each core | 1.01 | 1.76 | 2.63 |
| That take 70% | 0.98 | 2.17 | 3.28 |

So 1 ms divides busy from full or robbed. The sleeping thread alone saw less: a median of 1.02 and 1.35 in the last two rows, and a tenth under 0.27 and 0.76. That is one reason for the task. The other is that the node's own queue is where a full node's work waits.

A request makes about ten such steps on a node, so we report ten times that, and the target is 10 ms. The ten is an estimate. It only makes the wait for cores comparable with the wait for a process.

The windows of a robbed node fall to the target now and then, as the table shows. So a delay stays *high* until it has been under half of the target for a second. One stall, however long, is one sample, and the worst is dropped.

## Processes

A probe is the watchdog's: bytes that are no HTTP, which workerd refuses without running code. Only a process that computes for half of the time gets one, so there are at most two a core.

The node's delay takes the *mean* over arriving work, and not the worst process. Otherwise any tenant could have its node called slow by one long computation. `delay_of` gives one function's own.

Calls to a busy object wait in the node, and its process has only a batch of 30 ms. So the probe shows that such a process is full, but not how long its queue is.

## What it could break

Nothing that is stored, and no invariant: it only chooses among nodes, and when a request starts. A wrong reading costs time. The report has a new field, which an older leader ignores. An older node has none, and counts as prompt.

## The door

Turns were scarce while under 7% of the cores were idle and the node used a tenth of them. They now are while the delay for cores is over the target, and both of those rules are gone. It is the reading and not the latch, so that turns grow again as soon as cores fall idle.

**The aim was 90% of the peak at twice the capacity, and health 5 s later. Neither is met, and no gain is shown.** Two nodes of one core each ran one ticket shop on MinIO in memory, on a machine with other work. The peak is that of 128 clients that wait for their answers.
The load then went from 40% and 75% of it to 200% for 25 s, and back to 40%. Clients retried for 15 s, and no answer was wrong. The builds took turns, and differ in much besides the door.

| | 6313473 | By delay |
| --- | --- | --- |
| Peak, answers a second | 1,644; 1,639 | 1,297; 1,766 |
| At twice that, % of the peak | 46; 87 | 81; 75 |
| From 5 to 10 s afterwards: write p50, ms | 4,653; 109 | 137; 3,604 |
| Write p99, s | 11.1; 8.7 | 8.3; 10.1 |
| The median delay for cores at 40%, 75% and 200%, ms | | 3, 9 and 13; 4, 9 and 13 |

On one core the delay hardly divides three quarters full from overloaded, since the door's own limit keeps it down. A tenth of the readings at 200% were under about 9 ms, so the turns waver. We have not tried a second, lower bar for their growth.
We guess that the slow recovery is the refused clients' return, since `Retry-After` spreads them over many seconds. We did not trace it.

The tenfold spike of `faults::overload` kept 85% of its peak, in one run.

## The leader

A node is *delayed* if its delay is high and over twice its region's median, and that median is not high. It is then given no shards for balance, filling, relief or a crowd, and is the last choice as an heir.
It stays in the pool, so that shards always have somewhere to go, and `--group-width` still holds.

Scribes are not chosen by delay. Each owner works its scribes out from the map, which has no delays, and takes the first answer of two. In the traced region a slow scribe was behind 1% of the slow writes.
