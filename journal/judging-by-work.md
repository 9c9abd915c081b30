# Judging a node by its work

## The problem

The leader weighed 14 signals, and none asked whether a node could do its job. Three kinds of node renewed their leases, wrote their logs, and served no object:
one that [could start no process](bugs/node-that-cannot-start-processes.md), one that [got no large answer from the store](bugs/node-that-cannot-read-keeps-its-shards.md), and one that
[ran for a moment each second](bugs/nodes-that-only-surface.md). A model's review of the design proposed to replace all the signals with one score: each node times a real probe, and
loses its shards if it is far worse than its region, under a cap.

## Why the one score was not built

We set it against each case that today's rules must pass. That was on paper: it was never simulated, for lack of time, so these are arguments and not results.

| Case | What a score would do | What it would need |
| --- | --- | --- |
| One paused node must move in 5 s. Sixty that stall for 10 s must stay | Nothing: a node that is silent reports no score, and its machine takes connections in both cases | The fleet's [patience](slow-is-not-dead.md), which is the largest part of today's code |
| Three nodes of five lose the store, or a rack is paused | The cap keeps most of their shards where they are | An exception to the cap |
| Only the link to the leader is bad | Its score is perfect, and doesn't arrive | Peers' word |
| Two nodes lose each other | Both scores are perfect | The judgement of cuts |
| One log bucket of a region is down | Its nodes score worst, and their logs can't be sealed | The probe of buckets |
| One tenant fills a node | Its probe is slow, so it is emptied, and then its heir is | A way to tell busy from broken |

The first five bring most of the signals back, so we saw no way to end with fewer lines. The last is the collapse that a sale's opening had just shown on 100 machines.
A probe's latency is mostly a measure of load.

## What was built

The verdicts stay. One of their inputs, that the disk is bad, became **a defect that the node has found in itself**, and the three new ones take the disk's way: drain,
seal if that hangs, and hold off. Health grew by about 200 lines.

| Choice | Reason |
| --- | --- |
| Failed work prompts a trial, and only the trial counts | A tenant's broken code or a former owner's bucket fails on every heir. A healthy node pays nothing |
| A trial passes or fails, and is not timed | Load makes it slow, and doesn't make it fail. The read's trial counts small reads that overtake large ones |
| The trial repeats until it passes | A node that has been emptied has no real work to show that it has recovered |
| The cap is by region, and counts nodes that are held off | A limit on tasks is mended by emptying the node, and then strikes its heir |
| The leader waits 1.2 s before the drain | Otherwise the first to report a shared defect looks alone |

Stuttering is the exception: it is timed, so a node whose own timers are half a second late for four seconds on end counts, whatever the cause. An earlier fix
sealed such nodes and kept them from joining, and so took a whole fleet down when all of them stuttered. This one moves nothing then.

## Results

The three tests that were expected to fail now pass. The simulation's recovery, saturation, cuts, seeds and broken variants pass with no limit changed.

## What is left

- A node that can't start processes stays ready [until it is sidelined](bugs/full-node-says-nothing.md).
- Past the cap, nodes with a defect keep their shards.
- The simulation has the leader's side and stuttering. The two trials run only on real processes.
- The rules for long pauses, absence and surfacing, might now be one defect too. We did not try that.
