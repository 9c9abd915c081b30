# Retries after an outage

## The problem

After a whole cluster's restart, with three nodes, their store and their clients on four cores, objects could stay away for a minute or more. And just after a store's outage, a stateless request could take over 1 s.
We had tried three forms of [the door's hold](one-queue.md#a-hold-that-was-too-short) with no trace, and none was right.

All figures here are from development builds, on a machine of 32 cores whose load average was 50 to 330. Compare only those in one column, which ran side by side.

## The trace

We sampled each process's CPU every second of `faults::restarts::nodes_first_with_empty_disks`, under `perf record`. Objects were back 71 and 80 s after the kills. About 9 s of that is the test's own pauses and the failover.

| Phase | Nodes, cores | workerd | Clients | MinIO |
| --- | --- | --- | --- | --- |
| Before the kill, at 400 requests a second | 1.0 | 1.3 | 0.35 | 0.65 |
| The first 10 s of retries | 1.2 | 2.0 | 0.5 | 0.3 |
| Once the nodes' leases had lapsed | 2.5 | 0.4 | 0.8 | 0.1 |

| Cause | How it showed | Change |
| --- | --- | --- |
| On a node with no lease, each request waits for a witness. Its turn was counted in the value that all the waiters watched, so every arrival woke all of them | The last phase's profile was polls and wake-ups of clients' connections, with `missed::Seen` far down the list. The leader heard too few nodes and resigned, and the next led 28 s later | Arrivals have a value of their own (00daeb5). 0.3.0 has this fault too |
| A turn's hold went by the CPU that the tenant's processes *got*. Starved ones get little, so their requests passed for ones that only wait | The door had its fewest turns, all taken, and still more attempts timed out than were refused. With the shortest hold, the 72 turns of three cores let in 1,400 requests a second | Processes' waits for a core count too, from `/proc/PID/schedstat` |
| A call whose caller had left stayed open until its answer had passed the gate. So a store's outage kept every attempt, up to 1,024 an object, and answered them all at its end | In `down_for_a_minute` the nodes went from 1.0 to 1.9 cores as the store returned. The slowest stateless request spent 0.49 s waiting for a witness, 2 µs at the door and 0.86 s in its process | A plain call that its caller has wholly taken back ends 1 s later |

Our guesses had been extra processes, exceptions' log lines and the leader's splits. Few processes started after the first two seconds, and logging was not among the profile's first 70 entries.
Splits did come, and each took up to 9 s behind the backlog. Placement now leaves a backlog alone, but none of the figures for three or four cores has that change.

No invariant rests on these. A request waits for the same witness as before. A call that is taken back ends as it would if its caller's node were lost, and only when the caller has no question or stub left by which to notice.

## The hold

With the first change alone, four restarts on four cores passed, with objects back in 11 to 18 s. So we tried the holds on three cores too. These are the seconds until objects served after each kill, and the attempts that timed out.

| Weight | Three cores | Three | Three | Four | Four |
| --- | --- | --- | --- | --- | --- |
| CPU used, as before | 25, 27; 31,088 | | 50, 32; 79,859 | 19, 20; 20,210 | 15, 16; 8,047 |
| Each tenant's own CPU and waits | 17, 17; 6,720 | 14, 15; 5,680 | | 13, 13; 6,535 | 14, 14; 3,061 |
| **All the waits, shared out by CPU used** | | 15, 19; 6,265 | 14, 17; 6,274 | | |

The second was never committed. We dropped it on paper: on a full node of one or two cores a light tenant waits for a core too, and would be held as if it were heavy. In the third, its weight can't pass its share of the processes' CPU, with lighter tenants'.
On three cores only the third passed the test. The second served the test's probes sooner, and still failed about 70 attempts 5 s later.

The price is refusals, 17,000 to 19,000 in a run on three cores, whose `Retry-After` keeps some clients away after there is room.

## Calls that are taken back

| `down_for_a_minute` on four cores | Kept | Ended |
| --- | --- | --- |
| Calls refused as an object's overload | 1,135; 703 | 0; 0 |
| Longest wait for a witness, ms | 391; 477 | Under 300; 319 |
| Slowest stateless request, ms | 737; 128 | 549; 549 |

The test makes only three stateless requests a second, so its slowest is a poor measure, and shows no gain. Three earlier runs that kept the calls gave 1,212, 795 and 1,376 ms.

## The regions' test

`shards_leave_each_region…` had a write of 1.3 s in one region as another's cut healed. In that second MinIO goes from 0.35 cores to between 1.0 and 1.8. We infer that it is serving the requests that the cut had held.
All regions share that one MinIO, and the test keeps two cores busy anyway, so four had no room for it. We changed nothing for it.

## On eight cores

The fault tests have eight cores again. With all three changes, objects were back 7.4 to 8.5 s after each kill in four runs of the restarts, and no attempt timed out.
The slowest stateless request of `down_for_a_minute` took 203 and 106 ms, and the slowest undisturbed request of the regions' test 207 ms, in one run. Both may take 1,000.

## What is left

- A `fetch` on an object, or a call that passes a stub or a stream, is still kept to the end of an outage. This has no test. With the store paused for a minute, impatient fetches on one object met a refusal in only 15 of 20 runs, which may have had another cause.
- Requests that wait for a witness are ahead of the door, so only the bound on connections limits them.
- On three cores a restart still takes up to 19 s, where 15 s is promised to nodes with CPU to spare.
- A kernel that keeps no `schedstat` gets the old weights.
