# One region of 100 machines

## The questions

They were written before the run. On one machine of 32 cores an opening has at most 20 callers for one owner, and 0.3.0 deposed nobody there.
On 100 machines it deposed three nodes, and 87% of the seller's buyers gave up. The simulation has that ratio, but no real processes, sockets or processor.

1. With credits and placement by demand, do a hundred real callers still depose an owner, and does a crowd of 10,000 a second meet the opening's targets?
2. At what rate does a region of 10,000 functions hold a write p99 of 100 ms, and what is full at its 50,000 requests a second? That load needs about 200 cores.

Both compare with a run of 0.3.0 on 100 nodes, and the first is about that very ratio, so no smaller fleet answers them.
The script is rehearsed first on one machine, with 12 nodes.

## The run

It was one run of b805525, held for 13 minutes. [The figures](#the-figures) are at the end. Both questions were answered.

| | 0.3.0 | b805525 |
| --- | --- | --- |
| A crowd of 10,000 a second in 10 s: buyers who gave up; healthy nodes expired | 87%; 3 | None; none |
| Its seat maps' longest stall | 74 s | 5.1 s |
| Other tenants' write p99 meanwhile | 2,100 ms | 162 ms, as before it |
| At 50,000 a second: gave up; write p50 and p99 | 20,122; 95 and 9,830 ms | None; 46 and 516 ms |
| CPU a request there, in the node and in workerd | 1.4 and 2.4 ms | 1.3 and 2.1 ms |
| Write p99 at 15,000 a second | 128 ms | 170 ms |
| Deploying 10,000 functions | 43 s, and the leader's log got 429s | 37 s, and no log put of the leader's failed |

| Requests/s, for 50 s from the step | Saved writes/s | Write p50, ms | Write p99, ms | The median machine's cores in use |
| --- | --- | --- | --- | --- |
| 15,000 | 2,447 | 32 | 170 | 1.2 |
| 25,000 | 4,071 | 37 | 590 | 1.5 |
| 35,000 | 5,702 | 40 | 352 | 1.9 |
| 50,000 | 8,133 | 46 | 516 | 2.3 |

11.4 million calls were checked, with no wrong answer. The two builds ran on different machines on different days. 0.3.0's steps were 60 s and ours 50 s, and its seller had other busy functions, where ours had none.

**Nothing was full at 50,000 a second.** The median machine used 2.3 of its 4 cores: 0.63 for the node, 1.05 for workerd and 0.24 for its tunnels. The busiest used 2.8, and a log store 1.2.
The hosts took up to 1.8 cores from some machines.

## What the slow seconds are

We laid the leader's moves over the clients' timeline, and the machines' CPU over the moves.

| Seen | Cause |
| --- | --- |
| Openings of 2.9 s (in 10 s) and 4.3 s (in 1 s), where 1 and 3 are the targets | The leader orders the split at 1.05 to 1.65 s. The swamped owner then needs 2.0 to 2.6 s to let go, and its heirs about 1.3 s more |
| Spikes of 0.6 to 2.7 s in mid-sale, announced or not | Most follow a move of the seller's shards off a node that was about three quarters busy, often with one core taken by its host. One of 1.2 s, 20 s into the announced sale, had no move beside it, and we did not trace it |
| Stalls of 6 and 7 s at 25,000 a second | Groups were shed whole from such nodes, which took 3.5 and 5.0 s to hand them over. One was split 2 s after it had arrived |
| A write p99 of 82 to 160 ms in the calmest seconds | Not traced. The store's p50 is 5 ms, a read's 12 and a write's 32 |

I guessed that the balancer mistook stolen time for load, and moved shards off idle nodes. It didn't: those nodes really had little left. What hurts is the price of a move from a busy node.
757 starts failed with "too many functions are starting", all on one node, while the clients were reading their ledgers back.

## The rehearsal

With a memory budget of 1,500 MB, on a machine that was busy with builds, a crowd of only 166 a second stalled for 27 s. Its owner had used 93% of the budget, and was ending processes to make room.
With 4,000 MB the same crowd and kill stalled for 5.2 s, which is the failover. We did not trace it further.

## Questions for the next run

1. The first run killed the busiest node, which turned out to own none of the seller's objects. Does anybody give up when a hundred callers retry against the heirs of the seller's busiest owner?
2. Hand-overs have since become quicker, and a sale's shards leave only a full node (dd39692, 7bbbbf7, c3ad2ba). The mid-sale moves came from machines that differ and lose cores to their hosts, which one machine doesn't show. Are the spikes gone?

[The run on three regions](three-regions.md) left the first open, and the answer to the second was no.

## The figures

100 machines like those of [the three regions](three-regions.md#the-figures) ran a third of those shops, on b805525. No request gave up at 15,000 to 50,000 a second, and write p99 was 170 to 590 ms.
Then, beside 20,000 a second, cold functions each got a crowd of 10,000 a second over 24 seat maps, for 45 s. The opening lasts until 10 s after the crowd is whole.

| Sale | The seller's write p99, ms: opening; afterwards | Target | Other tenants' write p99, ms: before; during |
| --- | --- | --- | --- |
| In 10 s | 2,884; 1,049 | 1,000; 100 | 162; 162 |
| In 1 s | 4,325; 119 | 3,000; 100 | 231; 143 |
| In 1 s, announced | 99; 467 | 100; 100 | 103; 110 |
| In 10 s, with the region's busiest node killed at the top | 967; 811 | Nobody gives up | 106; 360 |

The killed node was the busiest by CPU, and owned none of the seller's objects. Most of the slow seconds follow a move of busy objects.
