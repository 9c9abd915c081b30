# Goodput sags in a long spike

**Found by.** The full test run, on c7f2440. The run before, on d863800, passed. Release 0.2.1 failed the same test now and then.

**How it showed.** With nothing else running, the peak was 2,381 answers a second and the spike had 1,789, which is 75% against a promise of 80%. Saved writes held at about 320 a second
for 18 s, and then fell to about 245 for the last 12 s. No answer was wrong, no node expired, and latency was normal a second after the spike.

**Cause.** Not shown. Two things were measured, and together they are about the size of the sag:

- Goodput falls by a fifth during every spike. Two runs on a quiet machine fell from 2,271 to about 1,800 a second, and from 1,851 to about 1,450. A load with no
  overload falls by as much from its twelfth second, as carts begin to expire and leave. The peak is taken after that fall, so those runs passed with 99% and 102%.
- The machine's own speed moves. A fixed loop on the nodes' two cores took from 227 to 321 µs of CPU time, in spells of seconds to minutes, and was slowest when nothing else ran.
  The test compares two rates that are taken 40 s apart.

**Fix.** None. We found no step in the node's work at the time of the sag: the node, its stateless processes and its object processes kept their shares of the two cores.

**Wrong guesses.** The fall in mid-spike looked like the fault, and is there in runs that pass. Dividing each rate by the speed of that loop would take the machine out of the
test, but we have no failing run with the loop beside it to show that this is the cause.

**Test.** `faults::overload::goodput_holds_through_a_tenfold_spike` asserts the 80% outright again. With [the one queue](../one-queue.md), five runs on four cores of a busy machine had 97, 96, 89, 111 and 103%.
That does not show a fix: side by side, the old door's goodput was the same. A machine that slows by a fifth between the test's two rates would still fail it.

## It is open

Work that was [set aside](../set-aside.md) saw it again: 0.68 of the peak with the machine to itself, and 4 failures of either kind in 13 runs on a shared one. That tree's copy of `slow-after-a-spike.md` has its profiles.
Refusals take about an eighth of the nodes' cores, which leaves little of the fifth that the test allows. The next thing to try is to put off a request's span and headers until it is admitted.

We have not traced it since: that needs a quiet machine, and ours was busy with worse bugs. So this limit and the p99 after the spike are marked with `expected_at_times`, with the workload and both limits unchanged.
An ordinary expected failure won't do, since most runs pass. The price is that a small regression in either would go unseen. Goodput under 0.6, a p99 of five times the limit, five slow seconds of the next ten, a failed request, an expiry and a wrong answer still fail.

## The cause

CI then failed the 0.6 too, on c5f61f0, with about 650 answers a second against a peak of about 1,400. There are two causes, and each has been measured.

**Refusals.** `perf` on the nodes' two cores gave the node 39% of them at the peak, and 49% in the spike, when it served a quarter fewer. That makes a refusal about 75 µs, against 1,350 for an answer.
Three or four requests are refused for each that the nodes could serve, so about a fifth of the cores goes on them, and a fifth is all that the promise allows. The time is not in one function. It is mostly misses of the cache:
a refusal waits half a second, so some 2,400 are held at once, and all their memory is cold. The hottest instruction was the allocator's read of its free list.

**The host.** One build's peak on the same two cores was 1,485, and seven minutes later about 1,000, with only other cores busier. The test took its peak a minute before the spike, and set the spike's rate by it.
So a machine that slows by a third gets a fifteenfold spike, and is judged by a rate that it no longer has. We ran both forms of the test side by side on c5f61f0, and after the peak started programs that write all over memory, on 16 *other* cores:

| Test | Peak | The peak, at the speed of the spike's time | In the spike | Outcome |
| --- | --- | --- | --- | --- |
| As it was | 1,251 | | 470 | "goodput collapsed", as in CI |
| With the speed measured | 1,465 | 882 | 699 | 79%, so "goodput sagged" |

We have no measure of the speed of CI's own machine in that run. That its latency at the normal load was twice as high after the spike as before, and stayed so, fits a machine that had slowed.

**The attempt** (bd3afaa, taken out again). A request got its `cf` object and the platform's headers only once it was to be run. A model tester's 798 probes found no change in what a function sees.
But on a busy machine refusals then took 14.6 to 14.8% of the cores in three runs, against 9 to 20% in eight without it. A comparison on a quiet machine was lost to its own time limit. With no gain shown, we did not keep it. The bug is open.

**The test** now times a fixed piece of JSON work on the nodes' cores, in processor time less what the host stole. The peak, and with it the rates, follow that speed, down to a half. All limits are as they were, and on a steady machine so is the load.
At speeds of 5,280 to 6,640 the peak was 1,036 to 1,472, so the product slows by somewhat more than the measure, which errs toward failing. The expected misses stay marked.
A second reader, a model, found it as strict as the old one, but that a product which thrashes the caches slows the job too. It advised a floor of two thirds; we chose a half, since the run above fell to 0.6. On a quiet machine the speed in the spike was 1.04 of the peak's.

**What failed.** The first yardstick was a twin cluster that ran flat out on two other cores. A second reader, a model, showed that it hides any fault that slows both with age, and that the spike's clients slow the twin's.
Its runs bore that out: goodput was up to 131% of the "peak". We also compared two builds for ten minutes before that reader noticed that both files were the same program.

**Not tried.** Refusing at once would keep a refusal's memory warm, but clients that retry at once then [take half of the node](../one-queue.md#the-queue).
