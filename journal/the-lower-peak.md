# The lower peak on three nodes

## The problem

[Beside 6313473](cheaper-requests.md#the-result-both-aims-are-missed-and-the-peak-may-have-fallen), 455ecbb0 peaked at 797, 752 and 0 saved writes a second, against 910, 950 and 737.
A node's death after the climb stalled objects for 8 to 10 s, against 6. We guessed that delay near the peak made the leader move shards.

**That guess was wrong, and the peak is about level with 6313473's. The aim of 1.3 times is missed. The longer stall is real, and is not mended.**

## The trace

Release builds took turns at `climb --seconds 10 --rate 3300 --peaks 4600` on an idle virtual machine with 32 AMD EPYC cores. A script read the nodes' metrics and cores each second, and the leader's log.
Each row is one run, in this order. The switches were not kept. A peak of about 540 means that only the first rate passed.

| Build | Peak saved writes/s | CPU µs a request at 3,300 | Nodes, % busy at 4,600 | Moves | Starts around the kill | Longest stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| 4d06d312, while the host took CPU | 543 | 2,640 | 98, 98, 95 | 0 | 217 | 9.4 |
| 6313473, the same | 744 | 2,514 | 85, 84, 81 | 0 | 189 | 6.1 |
| 4d06d312 with no shedding | 789 | 2,252 | 91, 66, 84 | 0 | 246 | 13.9 |
| With no shedding, no routing by delay, and the door's bar at 50 ms | 536 | 2,369 | 86, 83, 95 | 0 | 197 | 11.1 |
| 4d06d312 | 803 | 2,336 | 83, 85, 80 | 0 | 209 | 8.8 |
| 6313473 | 734 | 2,349 | 77, 83, 88 | 0 | 183 | 9.4 |
| 4d06d312 with no shedding | 553 | 2,444 | 97, 85, 96 | 0 | 290 | 12.8 |

- **No build moved a shard for balance,** and turning the rules of delay off raised no peak.
- **A step fails when the fullest node is about 93 to 97% busy.** Writes then wait in their objects' processes, for a mean of 15 to 60 ms where it was 5 to 10. The put stays at 3 to 6.
- **So chance sets the peak.** One build's CPU a request differed by 17% between runs. The groups fall on the nodes differently each time, which left the fullest up to 25 points over the idlest. Steps are only 6% apart, and three runs can't show a sixth.
- **Full nodes started each other's functions.** With a node at 98% or more, 4d06d312 made 8 to 28 starts in 3 s, and 6313473 made 0 to 4. With no routing by delay it made 1.
  A node starts a function as a favour if its wait is under 10 ms at that moment, and a nearly full one often has such a moment.

A profile of two nodes had the node at a third of the CPU, and no symbol of its over 1% of all samples. I found nothing in it to take out.

### The kill

The two survivors need about 7.6 of their 8 cores for the load alone. They also have 3 s of backlog, and about 190 starts of 30 ms each. So a little more work makes a much longer stall.

The load ends 6 s after the kill, and yet objects stalled for up to 13.9. I ran the kill alone on a busy Xeon, with nodes of 3 cores, and noted each refusal's `Retry-After`. Each cell is one run.

| | 4d06d312 | 6313473 |
| --- | --- | --- |
| At 2,900 requests a second: the longest `Retry-After`, s | 17 or more | 6 |
| The longest stall, s | 26.9 | 14.5 |
| At 2,500: handlers' processes on the survivors, 6 s later | 402 | 350 |
| Objects' processes | 301 | 300 |
| The longest stall, s | 3.8 | 7.0 |

The first cluster was already overloaded before its kill. In the run that gave 3.8, the victim probably had little of the load.
The long waits are [the rule for a pressed node](no-collapse.md#the-design), which takes a failover to be over in 4 s.

## The changes

| Option | Verdict |
| --- | --- |
| No start as a favour while a node's delay is high | Written, and not committed. On 100 machines at 250 requests a second each, only a third of the readings were under the 5 ms that ends a high delay. So hardly any node would have helped a slow one, and [that help pays](uneven-machines.md#which-rules-pay) |
| The same, only in a small region | On paper. A large one that is full has the same fault |
| **None while the delay is high and the node's own processes take two fifths of its cores** | Kept |
| **Pressure adds nothing to `Retry-After` for 12 s after a failover** | Kept. That is the rest of the promised 15 s |
| Objects' processes ahead of handlers', by niceness | Not built. Four settings took turns every 3 s on the busy Xeon. The median second's write p99 was 194 ms as shipped, 183 with objects raised, 229 with handlers lowered, and 172 with handlers raised. The store had one core, and puts were the longest phase, so this settles nothing |

## How the changes could break a promise

| Promise | How it could break | What prevents that |
| --- | --- | --- |
| Invariants 1 to 7 | | One change picks a node for a request that has not run, and the other a header of a refusal. Nothing stored or sent between nodes changes |
| A slow node's handlers leave it | Every other node declines to start them | Only one that is both busy and delayed does. It still takes those that it has warm |
| A function runs somewhere | Its home has too many starts, and the others are nearly full | It gets 503, as it did whenever their wait was over 10 ms |
| A region is well soon after an overload | A failover during one keeps `Retry-After` short | For 12 s only, in which it is 6313473's. Nodes that fail more often than that would keep it so |

## Measured

The same climbs on another such machine, in turn. 6d8b2ac9 has both changes, and others to splits and to objects' processes. No build moved a shard for balance.

| | 6d8b2ac9 | 6313473 |
| --- | --- | --- |
| **Peak saved writes/s** | 788; 737; 739 | 544; no figures; 754 |
| At 3,300 requests/s: CPU µs a request | 2,217; 2,346; 2,307 | 2,266; 2,328 |
| Write p50, ms | 13; 14; 13 | 12; 13 |
| Write p99, ms | 29; 33; 34 | 40; 65 |
| Write p99 at 4,600 | 64; 59; 86 | 107; 66 |
| At 4,876 | 82; 112; 573 | 186; 210 |
| Starts in 3 s with a node at 98% or more | 0 to 3 | 0 to 4 |
| Longest stall, s | 9.4; 11.6; 9.4 | 8.8; 8.1 |
| Starts in the 8 s from the kill | 259; 344; 219 | 189; 181; 189 |
| Refusals at the door, in the whole run | 7,571; 13,351; 12,346 | 5,694; 4,849; 3,910 |
| The longest `Retry-After`, s | 3; 4; 3 | 3; 3; 3 |

The second run of 6313473 ended with an error after its kill. My script kept only the end of the backtrace, so I don't know what the error was.

The needless starts near the peak are gone, and **no gain in the peak or the stall is shown.**

### Each change by itself

Only the kill, after a warm-up of 10 s, with two clusters side by side that each had two cores for the store. That warm-up was too short: every cluster missed 100 ms before its kill, and the leader split groups in all but one.
The first run of the first and last rows was on a cold machine, and their second while the host took CPU.

| With | Longest stall, s | Longest `Retry-After` in the run, s | Starts in the 8 s from the kill |
| --- | --- | --- | --- |
| Neither | 17.5; 9.3; 13.4 | 30; 16; 6 | 296; 229; 305 |
| The short `Retry-After` | 10.4; 9.3; 9.5 | 4; 3; 3 | 299; 326; 234 |
| No favours when nearly full | 14.1; 9.4; 9.3 | 7; 3; 3 | 261; 234; 243 |
| Both | 13.9; 13.8; 12.7 | 30; 6; 5 | 268; 276; 287 |

The runs differ by more than the changes do. The short `Retry-After` rests on the trace and on its unit test.

## What is left

| Lead | Evidence |
| --- | --- |
| Find who starts processes after the heirs have their shards | In the third 3 s around the kill, 6d8b2ac9 made 54 to 132 starts, and 6313473 made 2 or 3. On the Xeon the extra ones were handlers. Favours don't explain them. Count starts by cause. My guess is the rule that keeps retries with their stand-in, which now ends as soon as a function has two homes |
| Even out nodes that are nearly full | In the step that first failed, the fullest node was up to 12 points over the idlest, and the leader moved nothing. An even load is worth about one step |
| Less CPU | 1.3 times needs about a fifth less. [The known sources](cheaper-requests.md#the-result-both-aims-are-missed-and-the-peak-may-have-fallen) come to a tenth |
