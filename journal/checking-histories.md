# Checking histories

## The problem

A seat map in an on-sale takes thousands of calls a second, and during a failover thousands are in flight at once, many with no
known outcome. The scale run records tens of millions of calls. The check has to be exact at that size, since the failures
that matter happen once in a run, at the moment of the highest concurrency.

## Options

| Way | Verdict |
| --- | --- |
| Search for a legal order, as Knossos does | Not built. [Elle's README](https://github.com/jepsen-io/elle) reports that its time grows exponentially with concurrency, and that it is often limited to a few hundred operations |
| Invariants alone: final counts, no seat with two buyers | Cheap, but blind to stale reads and to a write that was seen and then vanished |
| Append-only lists that are read whole, as in Elle | One read gives the order of all writes. But each answer grows with the history, which would change the load that we measure |
| **A ledger read once at the end, and a version in each answer** | Chosen. It takes Elle's idea that the data should reveal the order, and keeps answers small |

With the order of writes given, linearizability is a sort and two passes (`linearizable.rs`). The ledger comes from the system
under test, but need not be trusted: a wrong one can only fail the check, because whatever order it claims must still explain
every answer and respect real time.

The checker is tested three ways: on histories with one known fault each; against an exhaustive search that follows the
definition, on 20,000 random histories; and on a real cluster built without the gate, where it must report lost writes.

## Details that decide whether it can see anything

- **Stamps.** A deposed owner's version 41 and its heir's version 41 look the same in a counter. Each register entry has a random
  stamp, and a seat map's answer is compared seat by seat.
- **Idempotent writes hide repeats.** The shop is retry-safe, so it would never show a call that the platform sent twice.
  Registers are deliberately not, and their clients retry under a new key.
- **A kill rarely catches a missing gate,** since a local put takes 3 ms. The test first takes the victim's store away for half a
  second, so there always are unsaved commits. The same scenario runs with the gate and without it.
- **A paused node's front door.** Requests sent to it wait for the client's timeout, which would look like a stall of healthy
  objects. Removing the node from the balancer fixes that, but then nobody asks the deposed owner anything. So ordinary
  requests avoid it and *scouts* keep going there. Their answers are checked and their delays are not counted.
- **Who owned what** is read from the runtimes' open files in `/proc`, not from the cluster's own account. My first version
  missed that small databases live in memory and have no file, so the registers are grown past that size first.
- **A cut holds bytes and delivers them when it heals,** and the store's proxy carries out a put whose sender has died. Closing
  connections would be kinder than a real network.

## Latency

Latency counts from when a request was due, for the reason that [wrk2's README](https://github.com/giltene/wrk2) gives: a client
that waits for answers stops measuring exactly when the server is slow. Arrivals come from a thread, since the async runtime's
timers round up to a millisecond.

Processes on different machines share no objects. Sharing would test a hot object harder, but real-time order across machines
needs bounded clock error, and a checker that assumes what the system may not is worth little.

## Three timed tests that missed their limits

The whole suite ran twice on an otherwise idle machine, on e055322 and 2de8483. No answer was wrong, but neither run passed. No test was changed.

| Run | Test | Miss | Once more, to look for the cause |
| --- | --- | --- | --- |
| First | Two of `faults::moves`, in the same few seconds | Stalls of 1.22 and 1.42 s against 1. Their stores took up to 2 s and 0.6 s | 0.15 and 0.46 s. The disk was quick, and the host took up to 5% of the cores in bursts |
| Second | `faults::overload` | Latency was normal 2 s after the spike, but the p99 of the ninth second was 213 ms | It passed, with a peak of 726 a second against 592 |

Each passed in the other run of the suite. Then CI failed three tests of 1 s, and we looked for the causes.

**The stores stalled each other.** The gauge that each test printed, MinIO's slowest answer, was no help: it was nearly always a bulk delete, which nothing waits for.
So we logged every store request of 18 tests, four at a time, on a machine with other builds running.

| Log puts, ms | p50 | p99 | p99.9 | Longest | Mean |
| --- | --- | --- | --- | --- | --- |
| Stores on one ext4 disk | 5.5 | 68 | 184 | 316 | 8.4 |
| Stores in memory | 1.8 | 5.2 | 43 | 130 | 2.0 |

On the disk, separate clusters' puts were slow in the same half second, often some 5 s after a finished test's bucket was deleted. The device itself mostly took 0.2 ms.
A fifth of one MinIO's time went to ext4's search for an inode that was not recently deleted, which it makes when it has no journal. A hand-over is about ten
puts in a row, so a test of one fault was getting a slow store as a second. Those runs passed, so this is the likely cause of the failures, and not a proven one. A soak whose store shared that disk with four audits did see a put take 3 s.

Tests that time stalls now keep their store in memory, and the gauge counts only puts. No limit, workload or fault changed. We first held each put for 8 ms, the disk's mean.
[The audit](audit.md) found that less strict: limits are decided by the tail, and equal delays keep puts from overtaking each other. With no neighbour slow, the disk's puts took
5, 10, 21 and 55 ms at p50, p90, p99 and p99.9, and 255 at most. So the proxy now draws each put's time at or above each of those, and delays deletes and reads of logs too.

The first run of 54 fault tests on that store, beside other work, passed every limit in seconds and found [a real fault in hedging](fenced-log.md). The whole suite then passed on acd2839.

**Moves stalled their neighbours.** The overload test is unchanged. Its worst seconds came from [a real fault in hand-overs](handing-over-objects.md#idle-objects-go-first).
Its margins stay thin, since two cores are about 80% busy at 40% of their peak. In 14 runs beside other work, goodput in the spike was 79.8% to 112% of peak. Two of them failed,
one on each limit, both before that fix and with other programs on the nodes' cores.

## The soak of 0.2.1

One run passed, on six cores of a busy machine (seed 13659008395117634480; the release build of `f32f4f5`). It had 88 faults and
1.1 million checked calls, with no wrong answer and no client that gave up. The longest stall was 7.1 s.

| Median | First third | Middle | Last |
| --- | --- | --- | --- |
| Memory of the node that is never killed, MB | 43 | 47 | 54 |
| Memory of its runtimes, MB | 389 | 348 | 411 |
| Memory of the whole cluster, MB | 1,437 | 1,472 | 1,427 |
| The node's stray files, kB | 393 | 393 | 393 |
| Descriptors in the cluster | 1,292 | 1,369 | 1,385 |
| Files in the bucket | 741 | 769 | 806 |
| Bytes in the bucket for each saved write | 771 | 652 | 598 |
