# A simulation with its own executor

## The problem

The [state-space model of the fence](fenced-log.md#checks) covered one writer and one sealer. Leases, rival coordinators, hand-overs and the sweep
interact in ways that real-process tests reach a few times an hour, and never the same way twice.

## Options

| Way | For | Against |
| --- | --- | --- |
| Tokio with paused time, a wrapper round each task | No executor to write. `crates/coordinator/tests/cluster.rs` runs on paused time | `watch` spreads its waiters over eight lists at random, and seeding that needs `tokio_unstable`. Storage's own model test doesn't replay for this reason |
| turmoil | Hosts and partitions ready made | It fakes sockets, and our seams are a level above: `Env`, `Store` and `Transport`. We didn't try it |
| **An executor of about 300 lines** | Woken tasks are sorted, and then the seed picks one. Pausing or killing a process after any step is a few lines | Ours to get right. Its first run deadlocked on its own lock |

One source of chance got through: several gates awaited in one `FuturesUnordered` woke in `watch`'s order, and a seed that failed
in a batch passed alone. Each is now a task. Two runs of 1,500 seeds then agreed on their total of 69,955,252 steps, and a test
replays 30 seeds.

Objects are append-only lists, so a check is a comparison of prefixes and needs no search. It is made as an answer passes the
gate, not when a client gets it, so an answer that the network then loses still counts as seen.

Each seed draws one to five kinds of fault, not all 14. Some faults are aimed: a seal that falls into a trimmed slot needs the
sealer stalled between its list and its put while the owner keeps writing, so one trap waits for a seal and stalls that folder.

## What it found

| Fault in the system | Seen in | Fix |
| --- | --- | --- |
| A 409 on a claim, with no winner, was taken for a lost election. The candidate claimed the term after, and nodes, which look for the next term only, never found a leader again | 4 of 6,500 seeds | Claim again until the key is known to be taken (1eaf8ba) |
| A paused owner woke after its files had been swept, and reported a sound object as damaged | 4 of about 16,000 seeds | A report of damage passes the gate |
| A node that could send but not hear kept its shards for 8.7 s | Timed scenario | leases.md |
| Shards were released to a leader that had just stopped | Timed scenario | leases.md |
| A node's test write before joining was lost in a cut, and kept it out for the store client's 30 s | Timed scenario | It is sent again after 5 s |
| The sweep's reads grew with the fleet, and passed 50 requests a second at rest with 1,000 nodes | Counted scenario | The interval grows too (4c64d7c) |

None lost a confirmed write or served a stale read.

## What the flaws taught us about the simulation

- `commit-after-release` took 2,182 seeds, and was then caught by accident. A write that is never confirmed may legally vanish, so
  the history can't see it. The host now asserts that no commit is accepted for a gate that a release has closed.
- `early-grant` took 3,700 seeds. A leader that is cut off with one node hears under half and resigns before the flaw can bite,
  so one defence was hiding the lack of another. With partitions that leave it half of the nodes, it fails on 3 seeds of 600.
- An alarm set under a wall clock that was an hour fast "never rang". That was the checker's mistake: alarms are now set by true time.

## Two alarms that rang late

Seeds 400,000 to 499,999 all passed on b11ec4e. On 3ad1ac4, two of the next 100,000 that we drew failed with "an alarm has not rung". With 200 s to mend for 60,
as an experiment, they rang at 137.9 and 123.2 s, where the limits were 118.8 and 116.3, and both seeds passed.

Both have two objects and calls that dawdle, so the stand-in for the object host has a long queue. It drops the calls in that queue when it evicts the object, wake-ups
among them. Storage offers the alarm again at pauses that double up to 60 s, and after several drops the pause outlasted the limit. The real host asks for another
grant when one ends, so by reading it would not drop these. It does meet the same pauses when an object can't be opened, which docs/internals/objects.md states.

So the system did have the fault: after a minute's outage an alarm could wait another minute. We left the test alone. A lower cap on the pause would have had an alarm that kills
its process do so several times as often, for ever. The pause now grows by an eighth, not twofold, which makes it about 10 s after a minute and 60 s after eight. The same 100,000 seeds
pass on acd2839. That is weaker evidence than it looks, since any change to the code sends a seed another way, so a test of storage pins the pauses themselves.

On acd2839, seeds 600,000 to 699,999 took 7 minutes on 24 threads, for 1.2 million faults and 23 million confirmed writes in 76 simulated days. That was before
scribes and the lying store, with clocks that drifted by 3%.
