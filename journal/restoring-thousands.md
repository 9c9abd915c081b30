# Restoring 6,000 objects at once

## The problem

A node with 6,000 objects of 100 functions took 12.4 s to fail over, against a target of 5 s. With one function it took 4.4 s, and
the store saw under half a request an object. So the cost was in processes, not in storage.

The drill first spread the functions over six groups, or 1,536 shards. It now uses two groups of 50 functions, 512 shards, which is
nearer to a node of a full cluster and harder, since an heir of a group starts all its functions. The figures below are for that
layout, with all nine nodes on 6 cores of a busy machine, so they can't be compared with the 12.4 s on 20 cores.

| Build | Runs | Last answer | Heirs' CPU | Processes started |
| --- | --- | --- | --- | --- |
| `6c2e60b` | 1 | 46.4 s | 266 s | 1,501 |
| With the first three changes | 1 | 14.5 s | 77 s | 900 |
| With all four, and others' work on the call path | 3 | 7.9–9.8 s | 41–52 s | 500 |

## What was changed

1. **No sorting of unwind entries** (`ff5fc95`). 21% of all CPU: see [capturing-commits.md](capturing-commits.md).
2. **A function gets another process only while a core is spare** (`acc0560`). The rule was one a core for each function, which a
   hundred functions behind at once would all claim.
3. **One home for a function whose nodes are lost** (`9db3e95`). Every node that a request entered started its stateless process.
4. **Few heirs for each group of a lost region** (`c3bb574`). Eight heirs of two groups each took a slice of both.

The changes were measured together, so only the first has a share of its own, from the profile.

**The third made the other drill worse.** With one busy function, its one stand-in apparently refused most requests, and the clients'
retries starved the store's proxy: sealing took 5.1 s in place of 1.3, and the last answer came at 12.0 and 14.1 s against 8.6 s for
the first release. A function that wants more than one home now runs where it enters (`a106a7e`), which gave 9.1 s in a debug build.

## Not built

- **Heirs by function** would need about 100 starts. But a shard is a hash over all of a group's functions, and that mapping is stored.
- **Reading packs while the lease runs out.** The first answer comes 0.3–0.8 s after the 3.2 s of the lease, so little is there to win.
- **Restores at a lower priority.** Niceness can't be undone without privilege, and the idle class has faults of its own
  ([supervising-functions.md](supervising-functions.md)). Waves, below, needed neither.

## On an idle machine

The figures above misled. On 32 idle cores the same drill and `9f4a5de` gave last answers at 4.07, 4.16 and 5.44 s, and 4.45–4.89 s
with two heirs. So time was nearly met, and the real miss was other objects' p99: 418–860 ms against 30.

**Much of that was the drill.** The heirs shared 20 cores, and each took all 20 for its own. The store's proxy and the other objects'
clients ran in one runtime with 6,000 new connections. The dying node's 200 processes were torn down on the heirs' cores. Now each
has its own cores (`bee6db3`), and the heirs have 16 in all. That was changed in one step, so the three causes have no shares.

### Where the time goes

`perf` over a model of the drill at three eighths of its size, with three heirs of two cores, beside compilers. A probe called an
open object every 10–14 ms. The same work took from 13 to 34 CPU seconds as the machine's load varied, so only shares are given.

| After the death | The heirs do | What delayed an open object |
| --- | --- | --- |
| 0–0.3 s | Accept 6,000 connections and forward them to the functions' homes | The node's own queue of tasks |
| 0.2–1 s | Start 100 stateless processes | Little |
| 1.2–3 s | Start 400 object processes. They are ready in time | Little |
| 3.3–3.6 s | Read packs and write files | The store, and a thread for each file |
| 3.4–4.5 s | Open objects and answer | The kernel's queue of processes |

Starts are about two fifths of the heirs' CPU, which is why an object seemed to cost 7 ms. After the lease, workerd takes three
quarters and the node a quarter. In workerd, 13–26% is page faults, mostly on the memory that SQLite sets aside for each
database. The capture library is under 1%. I found nothing there to make cheaper without changing workerd.

### What was tried

Eight heirs of two cores, on the idle machine, with the variants as switches in one build. Cells list single runs.

| Variant | Result | Verdict |
| --- | --- | --- |
| A wave ends after 5 ms an object, and grants are sent ahead | 15 processes stayed ready on two cores. Under load each wave overran, which let in the next | Replaced |
| **A wave includes its grants, and lasts while its process wants a core** | 2–3 ready processes | Best of the two |
| Four threads write files, on two cores | Slowest probe after the lease 48 ms | |
| One does | 36, 28, 23 ms. But two heirs of eight cores then ended at 4.90 and 4.84 s, against 4.10 | **One for every two cores** |
| Accept as fast as possible, and each request asks its home if it is ready | Slowest probe in the first 0.3 s: 108, 108, 90 ms | |
| **Yield after each accept, and ask once** | 48, 37, 58 ms | Kept. The two were measured together |
| Woken calls go on a few in each round of the scheduler (`3ac26c7`) | Nothing above the noise, and it would slow a saturated node's held calls | Removed |
| Paced work may use the core that a heavy tenant is kept off (`3ac26c7`) | Last answer 4.32–5.91 s, against 4.35–4.79 without | Removed |
| 32 reads of the store at once, not 128 | Others' p99 55–118 ms, against 60–254 | Not kept |

I had expected the reserved core to matter most, since the model's heirs were a third idle with it.

### What came of it

**No gain that the drill can see** (benchmarking.md). With the drill corrected, `9f4a5de` gives other objects a p99 of 47–113 ms,
and the build with every kept change 48–135. With two heirs it is 57–117 against 73–178, which if anything is worse. The old drill
gives the new build 492–664 ms, against 418–860 before. So the improvement from 400 ms was the drill's alone.
Waves and the limit on threads were therefore removed again. They are in `48e7965`.

The probes' gains above were in reads, and mostly against other variants of the new code. My first look at the old build under the
new drill (287 ms) was also a freshly started machine's first run, which is always slow, and I took it for typical.

### What is left

With writes among the probes, writes stalled for 100–300 ms just as the heirs began to read, and reads only behind them. That
happened with eight cores an heir too. So the log's puts appear to queue in the store: one MinIO on four cores, asked for about
900 ranges at once. I did not confirm it with a larger store.

A low fixed limit on reads would cure that here and cost seconds elsewhere: where each object needs a read of its own, 750 of them
at 40 ms, 8 at a time, take 3.75 s. A limit that follows the store's latency is the next thing to try, or joining reads of
neighbouring blocks. The first needs a real S3 to be tuned against.

Warming each process with an inert object was not built: compiling and filling inline caches are under a tenth of workerd's time
after the lease.

A 20 MiB object that is read after a minute is slow when it has left its node, since it is then restored whole. Closing that gap
needs pages fetched on demand, or an heir that restores ahead. Neither was built.

## Memory

An idle node went from 64.7 to 46.8 MB over these and other changes. A cold object went from 2.6 to 2.1 KB, of which its index is 0.44.
Merged packs now leave the cache at once (`5572887`), whose own effect was not measured, and the rest was not profiled. A resident
object is 323 KB against the peer's 313, so nearly all of it is workerd's.
