# The busiest functions set the fleet's p99

## The problem

On 30 machines at 500 requests a second each, write p99 stayed at 104–217 ms while 30–60% of each machine was idle (aefff37). We first suspected the host. A real-time thread on
each core overslept by 15 ms only twice in the whole fleet, and 99% of batches were saved within 25 ms on most nodes.

`/proc/PID/schedstat` showed the cause. The processes of the three hottest functions ran for 0.55–0.73 of each second, and waited for a core for another 0.16–0.35. They take a fifth of all
requests, at 0.6–1 ms each on those machines. One client's history, split by function, agreed: quiet functions' writes had a p99 of 60–90 ms, and those three made most of the slow ones.

## Options

Each was switched on and off every 20 s within one run, since two sets of machines differ by more than any of the options.

| Option | Write p99 with it, ms | Without | Verdict |
| --- | --- | --- | --- |
| New objects go to a second process once the first uses 30–45% of a core (1eaa49a; switch in 583369a) | 143, 152 | 283, 117 | Worse. Removed in 65cc635 |
| The same, and a heavy tenant is not kept off one core | 139, 166 | | No different |
| The busiest process has a core to itself, set by a script | 107, 108, 91, 117 | 110, 106, 96, 89 | No gain |

The first row leaves out a first round in which the cluster had not settled, and its 283 had a split under way. The medians say more. With a second process the second and third hottest functions'
writes took 73–91 ms, against 29–46 without. A cart and its seat map in one process share one put. In two processes, the first of which also runs handlers, each crossing waits for a put of its own.

A core of its own was only kept from our processes. The machines' tunnels still ran there, and the process's wait did not clearly fall.

## What did help

The cold start was the larger gap. The hottest function's process was full 22 s into a ramp of 30 s, but its node never looked full enough for a split. So the leader first moved four small neighbours,
5 s apart, and split the group at 37 s. Now a node in a spike splits its largest group first, if that needs 30% of it, or 20% when it is already split (08f5a73).

| One run each, on different machines | Before | After |
| --- | --- | --- |
| First split of the hottest group | 37 s | 29 s |
| Requests given up in the first minute | 5,378 | 0 |
| Write p99 in seconds 30–60 | Over 15 s | 479 ms |

In the second run that group had also moved whole, early, to an idle node, so the rule may not deserve all of it. In the replay the busiest of 30 nodes is at 0.51–0.53 after a minute. The price is more split groups,
2–3 among 30 nodes where there was one, and a mean of 0.40 where it was 0.38.

The replay then found an older fault. With more requests running apart, a new node in a full cluster was over half busy before it had any shard, and so was never filled (f04fed4).

## What is left

At 750 requests a second for each node the second hottest function's process was full, and its group was split twice, 13 s apart, too late. The leader sees a group's CPU, and not that one of its processes is full.
A report of that would let it split before the queue forms. It was not built.
