# A spike's first seconds

## The problem

Flat-out warm reads were a third slower than 0.2.1's, with cores idle. A cold on-sale at 3,300 requests a second failed 31,000–54,000 attempts, and was still
slow 20 s later. We suspected the node's one task queue, and then CPU. A timeline beside the leader's log showed that both were placement.

- Reads ran at 3,000–4,300 a second while one node had the whole group, and at 7,000–8,800 once it was split. The benchmark's window lay across that step.
- The on-sale's first split gave 251, 196 and 226 of 256 shards to one node, and none to the third. The next move came 27–31 s later, once the taker's discount for new processes had faded.

## Causes

| Cause | Change |
| --- | --- |
| A function's rate was its count in 10 s divided by ten, so all its requests went to the owner for 3 s | The rate is also timed over laps of 128 requests (5edf9b4) |
| A report over 70% is taken whole and others are smoothed, so two like nodes could look very different | A first split gives every node the same stateless load, the lower quartile of those reported (19cb860) |
| Shards were weighed by outputs. In one run a node with the hot seat maps spent 130 µs for each, and one with the carts 390 | An opening counts as 16 outputs and a commit as 3 (cce9ecb). These are estimates from that run |
| An idle node reported every 2 s | Every second (c44579d) |
| A growing process of objects spent about an eighth of the profile's samples on page faults | Its heap is in huge pages past 24 MB (0942c94) |
| Stateless processes had no huge pages at all | They get a library for that alone (e93bf28) |

## Figures

`on-sale --rate 3300 --short --seconds 22` on three nodes of 2 cores, with three clusters side by side. Each row's runs are from one virtual machine, and the first two rows' from another than the rest.

| Build | First split | Failed attempts | Write p99 in seconds 10–32, ms |
| --- | --- | --- | --- |
| Before (b9a8286), six runs | One taker, in the three that we read | 31,328–53,758 | 975 to timeouts |
| The same, with every workerd's code and whole heap in huge pages | Not read | 4,855; 8,428; 5,820 | 89; 225; 233 |
| The first five changes (1f44d41) | Two takers, of 88–97 shards each | 48,465; 32,540; 26,158 | 2,163; 541; 283 |
| All six | Two takers, of 85–107 | 3,072; 974; 2,426 | 108; 117; 99 |

CPU a request did not fall with huge pages. We take it that a cold cluster at this rate is near a tipping point, past which retries keep it full, and that cheaper faults keep it on the good side.

**The first five have no figures of their own.** Their switch read a variable inside the hook on `mprotect`, and every run that set it failed, probably because that allocates inside the allocator.
Those runs' logs do show that without the laps the first move had one taker in three runs of three.

**The gain did not hold up.** With admission rewritten meanwhile, and alone on a machine, 8eca117 failed 0, 22,118 and 9,097 attempts at 3,160, 3,340 and 3,600 a second, all in the first 8 s.
So e93bf28's "a tenth as often" is true only of the table above. [The benchmarks](earlier-figures.md#one-hot-tenant) have those runs. Their script kept only the CPU of `hot` and `hello`, by a mistake in a pattern.
Two of `hot`'s three runs cost 856 and 906 µs a write, against 588–648 on an earlier build. We did not find out why.

## Huge heaps were taken out

With them, the test of 20,000 WebSockets failed twice of two: eight of the function's processes were ended for their memory limit. We take it that a huge page makes the whole of each socket's
sparse buffer resident. So the limit would end programs that 0.2.1 ran. The objects' heap has the same hazard and no measured gain of its own, so f7a8429 reverts both.
To bring them back, the limit must count what was touched, or only a process with no sockets may ask.

## What is left

A split still ended about 5 s after a spike began: two hot reports, a round of placement, and 2 s for the move. [Placing by demand](placing-by-demand.md) replaces
the laps, the reports that were taken whole, and the common stateless load.
