# Placing by demand

## The problem

On 100 machines with ample room, one quiet function went to 10,000 requests a second, and 87% of its buyers gave up. Its group was moved whole three times, and first split after 41 s.
`cargo xtask bench opening --timeline 1` shows the same on 20 nodes of one core, with a crowd of 3,000 a second that arrives in 1 s. Before this change (82c1369) the group went to 7 nodes
after 2.5 s, and the next steps came at 10.7 and 17.4 s. The opening's write p99 was 10.5 s.

The times are from that trace, and the causes from reading the code beside it.

| Cause | Now |
| --- | --- |
| A full owner's CPU shows only what it served. The width assumed twice that, and a step added at most `4 + 2 × width` nodes | Entry nodes report what each group is asked and answers. There is no cap on a step |
| The leader waited for two hot reports a second apart, and then for a round | A node that sees a crowd reports every 250 ms. The leader watches for 500 ms, and plans every 125 ms |
| Every node of a move rested for 4 s, and any new tenant or node paused all balancing | A crowd waits only for its own group, 2 s |
| One full process is a quarter of a node of 4 cores, so the group seemed to fit elsewhere | A share that needs over 35% of a node is never shed, filled or inherited whole |
| Heirs got equal counts of shards | A hot group is cut by need, so seat maps part |
| A swamped owner waited for its heirs' processes, and stopped idle objects one by one first | It waits only for pending work, which is a promise, and for calls in progress |
| A node forwarded a cold function's first 100 requests to the group's nodes, that is to the one owner. On 100 nodes that is 10,000 | The rate is timed over the last 24 |

## Options

| Way | Why not |
| --- | --- |
| Price each request at a fixed cost | A function that calls no object would have its tenant's objects scattered and their sockets cut. Only announcements are priced so, at 2 ms |
| Learn each group's cost a request beforehand | The seller is cold, so there is nothing to learn from |
| Let the owner report the calls that it refuses | Callers hold the excess, so it never sees them |
| Subtract failed attempts from the arrivals, to leave retries out | Every attempt fails or is answered, so in a steady overload that gives the answered rate, and hides the demand |
| Make need the one weight, for all decisions | A flood or an announcement would make every node look full, and would move or block other tenants |
| **Scale the owner's CPU by asked over answered, and use that only to spread the group and choose takers** | Chosen |

Only the last was built. A group with no CPU needs nothing, however many requests it has. 200 requests a second are added to both rates, since a cold process that has answered
five would otherwise price the crowd at hundreds of cores. Retries do inflate the need, so it counts only up to the region's room. That same cap keeps a full region still.

An announced sale is a need with no requests yet, so it uses the same code. It is stored in the tenant's record, which gives it the log, backups and every node's copy for nothing.

No invariant rests on any of this. Placement only proposes, and an urgent recall ends in the same saved release.

## Figures

The seller's write p99 in ms, in the opening and afterwards, from `cargo xtask bench opening --seconds 10` on 32 idle AMD EPYC cores. **Each is one run.** The first two columns were
run alternately, and so were the last two, which have the new control of overload. 4797fa5 is this change, and aa12d85 its parent.

| Nodes, ramp, sale | Before (82c1369) | First form, not kept | Before (aa12d85) | 4797fa5 |
| --- | --- | --- | --- | --- |
| 20, 1 s | 10,486; 2,589 | 2,851; 69 | 27,550 gave up | 2,556; 62 |
| 20, 10 s | 582; 56 | 213; 274 | 1,704; 233 | 381; 52 |
| 5, 1 s | 729; 97 | 467; 55 | 639; 143 | 852; 77 |
| 20, 1 s, announced | | 154; 65 | | 127; 70 |
| 20, 10 s, announced | | | | 46; 52 |
| 5, 1 s, announced | | 77; 112 | | 63; 64 |
| 20, 10 s, a node killed | | 4,981; 184 | | |
| 20, 1 s, a node killed | | | | 10,879; 2,589, and 8 gave up |
| 5, 1 s, a node killed | | | | 8,520; 762 |

On 20 nodes the leader gives the group to all of them 1.1 s after the first request. The owner, on its one swamped core, then needs 1.8 s: 0.2 to look for pending work,
0.9 for the calls in progress, and 0.7 to stop the objects and save the release. So the aim of 2 s is met on nodes of 4 cores (1.4 and 2.0 s) and in the simulation, and missed there (2.9 s).
A ramp of 10 s still takes four steps.

## What went wrong first

| Tried | What happened | Now |
| --- | --- | --- |
| Cap each shard's need at a thread, and then scale all to the region's room | Second steps took carts off the nodes that had seat maps. Our reading is that the cap had flattened the seat maps' weights | Scale first |
| Nodes for 1.5 times the need, while the crowd still grows | A ramp of 10 s took five steps, at 2.0, 4.3, 7.0, 9.6 and 11.9 s, each with a stall | Up to twice as many again |
| Expect 30% of an announced crowd at the shards that are busy, once they have 10 outputs a second | A move came 0.3 s into the sale, probably as the first carts were taken for seat maps | 100 outputs |
| Extrapolate an announced crowd's rise too | In the simulation, with a crowd that came early, it went from its announced nodes to 66 | An announced group's rise is not extrapolated |
| Take any full node's groups to need half as much again | In the replay, 11 of 24 groups were split and not 5, and a full cluster moved 143 shards | Taken out |
| Forbid whole moves of hot groups, and nothing else | One node of 100 in the replay was still asked for 105% after a minute | A full node may split any hot group, and a whole group must be hot to be spread for a surge |

The first three were changed together, so none has a figure of its own.

## What it costs

The replay of 100 busy nodes with 600 tenants ends with 21 to 26 split groups, and moves 3 to 5 groups' worth a minute, where it moved 8 to 12. A split group runs its functions on more nodes.
An unannounced crowd gets more nodes than it needs: 40 for 10,000 requests a second, where 15 would do. They are given back after five minutes.

## What is left

- Retries count as demand, so the backlog after a failover can look like a sale, and split groups that would have caught up.
- Even a late move of a few shards stalls them for 0.3 to 0.9 s on a busy core.
- An heir starts all of a group's functions, and not only the one with the crowd.
- An announced function that is wholly cold has unknown seat maps, so two may share a node until the crowd comes. Its code is not compiled either, as only the tenant's requests may run it.
- An owner that clients don't enter at reports only once a second, so its group is spread up to a second later.
- The simulation's largest crowd was first 60,000 a second, and took 8.6 s. Its author lowered it to 40,000, and raised the bound on width from 60 to 80. A model tester worked out that 60,000 keeps the modelled fleet 67.5% busy, so the system is slow there, and the first test was right. That case is back as an expected failure, and takes 3.6 s since the last tuning.
- The runs on 100 machines have not been repeated.
