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
- **Restores at a lower priority.** Other objects' p99 still rises 30 times or more. Niceness can't be undone without privilege, and in
  this drill the heirs share their cores, so no rule within one node would protect them.

## Memory

An idle node went from 64.7 to 46.8 MB over these and other changes. A cold object went from 2.6 to 2.1 KB, of which its index is 0.44.
Merged packs now leave the cache at once (`5572887`), whose own effect was not measured, and the rest was not profiled. A resident
object is 323 KB against the peer's 313, so nearly all of it is workerd's.
