# A kill in the opening, and what moves cost a sale

## The problem

With the busiest node killed at the top of a sale, buyers gave up, and other tenants seemed to suffer for 2.9 s. On 100 machines nobody gave up, but nearly every spike of latency was a move.

## The trace

We sampled answers, failures and each core every second of `cargo xtask bench opening --sales killed --ramps 1`, on 20 nodes of one core. These are three runs, before any change to placement.

| Seconds | What happens |
| --- | --- |
| 1.1 | The leader orders the split |
| About 3.2 | The owner is killed, and has not yet let go. The kill is meant for 1.2 s, but finding the busiest node takes the benchmark that long |
| 6.3 to 6.5 | It is expired. The others are about 60% busy with retries, and answer none |
| About 8 | The heirs answer. Over 20,000 requests are waiting |
| 9 to 13 | Most cores are about 90% busy, for 3,000 to 8,600 answers a second |
| 9.4 to 10.1 | The leader takes that for a crowd, and splits again. Each such move takes 1.4 to 2.6 s, for buyers who have already waited 9 |

We had expected the door to waste the catching up. It is mostly short of cores, so what can be won is the first hand-over and the later moves.

The other tenants' 2.9 s on five nodes is probably the dead node's own: a fifth of them stall for 3.5 s of 21, which is over 1% of writes. The benchmark now also gives their p99 from 5 s after the kill.

## What changed

| Cause | Change |
| --- | --- |
| A backlog was split like a sale | No split for 15 s after a group's failover, while half of the region is over 70% (c3ad2ba) |
| Nodes at 75% shed seat maps in mid-sale | A sale that is spread leaves only a full node (c3ad2ba) |
| The swamped owner's questions about pending work waited behind its crowd, for 0.7 to 1.1 s on the 100 machines | It holds calls first. If real work takes over 1.5 s, it serves again meanwhile, so that work still gets its 3 s (dd39692) |
| The last messages of an object's own call waited up to 0.5 s to travel with others. Until then it seemed to have background work, which a move gives 0.4 s. The 100 machines logged 329 such cuts in 127 hand-overs | They wait 4 ms (7bbbbf7). In one drain before and one after, stopping the objects took 452 and 119 ms, with 8 cuts and none. It may cost a wake-up for each such call, which we did not measure |

For the last we first blamed kept sessions, which were already ended before each look. A drain of sixteen small functions then showed it only in those whose objects call objects.

No invariant rests on these. The early hold counts toward the hand-over's deadline. It has no test with real work: one run of a script showed that 20 timers and `waitUntil`s of 2.5 s outlast an urgent move.

An earlier trial had entry nodes hide a group's requests from the leader for 6 s after its owner was lost. In one restore storm it started 410 processes, against 509 without, and groups were still split.
It would also hide a real sale. Leaving full nodes out of the region's room gave 475.

## Measured

[The benchmarks](earlier-figures.md#a-sale-opens) have the openings of c1ebf81. In three kills one buyer gave up. In the three traced above, 426, 1 and none did, so no gain is shown.
The first hand-over on one core took 1.3 to 2.4 s without a kill in it.

That machine's writes were slow with no sale open. In the traces, on a third machine, the store's cores were often 80 to 90% busy, so we suspect the store. But there too the other tenants' p99
before a sale was 39 and 55 ms without the door's changes, and 81 to 311 with them. Nothing in those changes should act on a calm node. Run in turns later, a build from before them gave 231 and 223 ms, and 61a36a9 gave 373 and 152. So the door is not the cause.

An earlier set, of 2a8327c, lost 2 to 21% of its cores' time to the host. In its four kills 6,731, 2, none and none gave up, and so did 52,103 in an unannounced sale that was already at 8 s before it opened.

The [restore storm](failover-at-peak.md), with the last answer in seconds. Each row is from a machine of its own.

| | Heirs of one core | Processes started | Heirs of four cores |
| --- | --- | --- | --- |
| 4ce7c89 | 12.7; 12.8; 11.7 | 517 to 528 | 4.7; 5.0; 5.0 |
| 2a8327c | 11.2; 8.7; 9.0 | 327; 200; 200 | 5.0; 5.3; 4.8 |
| c1ebf81 | 8.8; 8.3; 9.0 | 200, the fewest possible | 4.7; 5.1; 4.9 |

## The simulation

A crowd of 40,000 a second missed 2 s on three seeds of nine. With the rule for sales it met that on all nine, but on as few as 76 nodes, where the test asks for 80.

| Tried | Result |
| --- | --- |
| Lower the level once hot shards have taken nodes past it | 86 to 95 nodes. On one seed the shards that then fitted nowhere stayed with the donor, for 5.6 s |
| Also move any shard that clearly helps, and not only a hot one (2bc6de4) | Within 1.2 s on twelve seeds of twelve |

**60,000 a second is still open.** Its 120 busy shards fit only two to a node, and a report names 16. The rest are dealt three to a node, so about one node in ten gets too many, and later steps go by
a few sampled calls for each shard. The 3.6 s that we had reported was one seed's. Just before the last change, nine seeds gave 1.0 s once, and otherwise 3.5 to over 8.

## What is left

- In a failover, a few callers that time out make a busy object or a credit's queue refuse the rest, though it would soon clear. Clients that obey `Retry-After` then lose a second.
- A report names only 16 hot shards, and a large sale has more seat maps.
- Credit lets 512 new carts queue in one process, which we take to be the 0.8 s that a swamped owner needs for its calls in progress.
- Six groups go to four heirs as two, two, one and one. Halving two of them should save about 0.8 s on heirs of one core.
