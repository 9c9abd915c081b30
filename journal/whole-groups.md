# Whole groups, balanced by measured CPU

[Placing by demand](placing-by-demand.md) replaces what this says of spikes and of the width of a split.

## The problem

A quiet function is cheapest in the process of its objects, and it can run there only if one node owns its whole group. The balancer of 0.2.1
(balancing.md) worked against that. It dealt a new group to every node of a small cluster, and evened nodes out in slices of shards. It also weighed
outputs, which say nothing of how full a node is. On 30 saturated machines it went on moving shards, and left one node with 4.

## Options

| Way | Why not |
| --- | --- |
| Keep the slices, and add a pull towards whole groups | Every drain and fill would pass through a split, and each split starts all of a group's functions twice |
| Always whole | In the replay below the hottest group asks for 1.5 nodes among 30, and 10 among 300 |
| Narrower sets of shards for each namespace | It changes where objects are stored. It would spare a hot function's quiet neighbours, and is still open |
| **Whole until one group alone makes its node hot, then as few nodes as it needs** | Chosen (e5d03dc) |

Only the last was built. `--group-width` keeps the old layout for those who want it, and for tests of calls between nodes.

## How it decides

- **A node's use is a base plus its groups.** The base is stateless processes and the requests that enter there, and stays when groups leave. A group's
  cost is its object processes' CPU and a like share of the node's own. The first 50 ms of each process is left out, or a cold start would look like a spike.
- **Other programs are not counted.** A node whose cores are half taken by a neighbour never looks hot. `/proc/stat` would show that, but it would also
  stop all placement on a shared machine. The limits of 70% and 85% leave room for the kernel's 0.6 cores that we saw on virtual machines.
- **A full node hides its demand.** So the number of nodes for a split assumes twice the load that is seen, and half as much again for running apart.
  The shards are then dealt by what is seen.
- **A failover scatters only for restores:** one heir for about 800 open objects, and eight at most. Starting 60 functions costs an heir about as much as
  restoring 500 objects, so scattering a small group would be slower. These are estimates from 40 ms a start and 5 ms a restore.

## Replay

`cargo xtask test replay::` runs the leader's core against a model: 100 functions a node under Zipf 0.99, dealt to groups at random, on 4 cores.
A request costs 2.8 ms together and 4.9 ms apart, and each report is up to a tenth off. The model leaves out the moves' own cost, and spreads stateless
work evenly. Traffic starts all at once on groups that were placed by count. Ranges are over three seeds, as shares of a node's cores.

| Nodes, groups | Requests/s a node | Mean | Busiest at 0 s | At 10 s | At 30 s | At 60 s | Groups' worth moved | In the next minute | Split; widest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3, 18 | 500 | 0.35 | 0.39–0.47 | The same | The same | The same | 0 | 0 | 0 |
| 3, 18 | 900 | 0.63 | 0.71–0.85 | 0.66–0.69 | 0.64–0.66 | 0.64–0.66 | 2–3 | 0 | 0 |
| 30, 180 | 500 | 0.38 | 1.45–1.58 | 0.72–0.78 | 0.63–0.69 | 0.63–0.66 | 7–14 | 0–2 | 1; 6 |
| 30, 180 | 700 | 0.55 | 2.04–2.23 | 0.80–0.81 | 0.64–0.68 | 0.64–0.68 | 24–30 | 0–2 | 2; 6 |
| 300, 480 | 500 | 0.44 | 10.2–10.6 | 0.74–0.82 | 0.66–0.69 | 0.66 | 153–170 | 5–8 | 17–20; 33 |
| 300, 480 | 600 | 0.54 | 12.2–12.7 | 1.02–1.11 | 0.66–0.68 | 0.66–0.68 | 83–100 | 6–9 | 24–27; 70 |

The busiest node ends near 0.66 whatever the mean, because a group that needs less than 70% of a node stays whole. At 300 nodes a move goes on every 7 to 12 s
across the cluster, probably as noise carries nodes over a threshold. One hot tenant on 3 nodes of 2 cores is on all three 3.5 s after it starts, at 0.60 to 0.81. With every node
full, nothing moved in 90 s.

## What went wrong first

| Rule | What happened | Now |
| --- | --- | --- |
| Any node over 70% sheds after two reports | One tenant on three nodes near 75% kept trading a few shards, on noise | Only a node that is also 15 points over its region skips the wait. Smoothing went from 0.3 to 0.2 with it |
| Deal shards until the donor is at the level | Two hot objects parted, and their idle neighbours went to a third node | A new node gets none of a group unless that is worth 4% of its cores |

The new map shifted the simulation's draws, and a hand-over that lost its leader then stalled for 1.04 s against a limit of 1. We suspected the larger batch.
The cause was older: a node that found the new leader's claim before that leader had recovered backed off for up to 320 ms, and ignored its announcement. The worst of
36 seeds was 1.20 s. With the announcement heeded, the worst of 60 is 0.98 s.

With whole groups, the fault tests on a machine with four times as many runnable threads as cores showed one shop that never recovered: its writes stalled for 38 to 42 s, while
retries timed out. Our reading is that its one process was handed the whole backlog, and could drop none of it. Its share of requests falls only above 75% of a core, which
a starved process never shows. So a process now takes 64 unanswered requests at most, and the rest run apart, where calls queue in the node. We did not measure that change by
itself. The three tests passed with it, but on a quieter machine and with other changes to overload.

## On 30 machines

The first run (f5543ae; 15,000 requests a second) held everything but its hottest function, which had 1,740 a second. That group stayed
whole for four minutes, write p99 was 1.4 s, and at 18,750 the function collapsed. Its machine was 12% idle, while the node and its
workerds used 2.3 of 4 cores, which is under the 70% that splits a group. The kernel, the machines' tunnels and the host took the rest.
The replay had no such term. A node now reports its cores less what others use, up to 35% of them.

When the load paused, filling gave groups back within seconds to the nodes that had shed them, as they had few and looked idle. A node that
has been over half busy in the last five minutes is no longer filled.

With both changes (fe0a8e9, which also has scribes) we ran it again. docs/scale.md has the table. We did not run them apart.

| | f5543ae | fe0a8e9 |
| --- | --- | --- |
| Write p99 at 15,000 requests a second, in the minute after the rise has settled | 1,442 ms | 69 ms |
| Puts a second | 3,040 | 506 |
| At 22,500 | The hottest function had collapsed, and 48,686 requests gave up in 25 s | None gave up or was retried; p99 479 ms |
| Longest stall of the cold start | 14.9 s, with the load raised in steps over 70 s | 19.8 s, with the load raised in 30 s |

Held for ten minutes, p99 was 111 ms, with the median machine at 75%. The same build on another set of machines had 69–73 ms at 52%, so the machines decide much.
There a node's own process took 0.62 cores, its workerds 0.88, and the tunnels and the host's helpers 0.55.

The cold start is bounded by how late a group is split: only once its node has reported the load, by which time its queue is seconds long.

## Coming to rest

On both sets of machines the leader never stopped: 15 to 30 sheddings a minute among 30 nodes. With groups of 62 functions (group-size.md) one group passed through
five nodes in 40 s. The replay had shown neither. It now has two more terms, both our own estimates: a group costs double on a new node, fading over about 10 s, and each node's speed
wanders by some points. With them it moved 15 to 20 groups a minute among 30 nodes, as the machines had.

Groups' worth moved a minute, from the second minute to the fifth, at 750 requests a second for each node. Ranges are over three seeds.

| Rule | 30 nodes, 180 groups | 100 nodes, 600 | 100 nodes, 160 |
| --- | --- | --- | --- |
| Before: 5 points over the region for 6 s | 15–20 | 47–59 | 46–60 |
| Only discount a group that has just come (35% for 30 s) | 12 | 33–35 | 30–31 |
| Only wait until the excess adds up to 1 (share of cores × seconds) | 2–4 | 13–17 | 20–24 |
| Both | 2–4 | 10–13 | 12–16 |
| Both, and a move must gain 6 points, not 3 | 2–3 | 6–13 | 11–16 |
| Both, and 8 points over the region | 2–3 | 10–13 | 13–16 |
| The same, with a discount that fades from 45% over 20 s | 3 | Not run | 22–28 |
| **The same, fading over 30 s** (fca4cea, a782911) | 2–3 | 8–12 | 12–15 |

The busiest node ends as it did before, at 0.68–0.69 among 30. A flat discount would hide a full heir for all of its 30 s, so it fades.

One seed left a node asked for 1.43 times its cores for minutes, under every rule. It had two groups, each too large for any taker and neither too large for
the node by itself, so it could neither shed nor split. A node over 85% now splits its largest group when no whole move helps.

**Wrong guess:** that the moves came from the median node being past the 70% line. The line already rose with the region's level. They came from noise, and from the moves' own cost.
