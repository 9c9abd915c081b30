# Benchmarking against the peer

The figures are in docs/benchmarks.md. This is how the method came about.

**The peak is found by whole runs on new clusters.** A staircase on one cluster takes 20 s, but carts expire and are evicted
10 s after they are made, so each step is charged for the lighter one before it. It also stops early on a passing hiccup. For
two builds that in fact perform alike it suggested 1,506 and 4,132 requests/s, where whole runs found 2,290 and 2,717. So it only
picks the first rate to try.

**The search stops within 5%.** At 15% it could not tell two builds apart. Only the stopping rule changed: the limit, the warm-up
and the window are the same. Its first stride is one step from the last round's peak, and doubles, so a round takes few runs.

**A warm-up has to wait for the objects, not for the clock.** With a fixed short warm-up the peer scored 212 warm reads/s, at
4.9 store requests each: it was still creating its 1,000 objects. With the wait (and on a quiet machine) it scored 8,947, and won.

**A busy machine gives no figure at all.** At a load average of 100, Leasehold saved 103 writes/s and seemed to spend 3.6 ms of
CPU on a request; on an idle one, a later build saved 365 at 2.0 ms. The fault tests are as sensitive. Starved of CPU, 30 of 34
failed, though none gave a wrong answer. Once they had the processors, three failed, and each pointed at the system: a node
that could send but not hear kept its lease for 6.3 s, and admission failed in two ways (admission.md).

**What the figures say.** I expected the call path's work after the baseline to show in the on-sale. It shows in flat-out writes
(1.15x) and perhaps reads (1.19x, with ranges that overlap), and not in the on-sale, where a request costs 2 ms of CPU against
0.7 ms for a warm read. The gain over the peer comes from batching: 0.09 store requests a write against 2.04. I took the cost to be
making, waking and evicting carts. The profile says otherwise (on-sale-profile.md).

The restore with 100 functions took 12.4 s, and with one function 4.4 s, at under half a store request an object in both. So the
store is not the limit. The eight heirs must start up to 800 object processes on 20 shared cores, which is the likely cause.

## The other features

`bench features` first showed two wide gaps to the peer, both of them first reads.

| Gap | Change | Result |
| --- | --- | --- |
| A node's first small asset, 7.5x | Read its neighbours with it ([static-assets.md](static-assets.md)) | 2.45 ms to 0.33 and 0.37 |
| A 20 MiB object after a minute idle, 13x | Keep an idle object's files 12 s more for each MiB | 81 ms to 28 on a calm cluster, and **no gain in the benchmark** |

In the benchmark, all five large objects left their nodes about 20 s into the run, while it was fetching assets flat out or deploying
another function. Such a deploy alone left seven objects of seven in place, and the nodes logged nothing. In another run, the files
went just as the balancer moved 84 shards and then 69 more. The gap that is largest in milliseconds, a 95 MiB body through an object at 1.8x, was not profiled.

## A gain that did not hold, and a run that is not explained

Side by side at 2,500 requests/s, `bacc9c2` had a write p99 of 56, 53 and 61 ms against 0.2.0's 75, 62 and 82, and we wrote that down as a gain of 14–26%.
That build also spilled requests from full nodes, which was later removed. In turn on an idle machine, `d241197` and 0.2.0 are level (docs/benchmarks.md).

One of those four runs lost over 1% of its writes to timeouts or errors. We had thrown away the output that says which. In 27 more runs on an idle machine, one had
timeouts, all in the first 2 s, while the cold cluster worked off a backlog. Three of 14 runs on a busy machine had them too. The rate is close to the peak, so a slow
moment of the host is a likely cause, but we did not show it.
