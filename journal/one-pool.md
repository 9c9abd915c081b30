# One pool of processes

## The problem

Stateless processes and those of objects each had a table, a launcher, and rules for growing and retiring. The two saw each other only through measured memory.

- A process that was started for objects counted for nothing until it was measured, which was one cause of [a broken budget](memory-budget.md#room-that-was-given-out-twice).
- Each pool judged by itself whether a core was spare. The objects' counted only its own processes, and the other did not ask.
- Empty object processes were retired by a loop of their own, which took each to be 12 MB.

## What we chose (0853db3)

`crates/runtime/src/pool` has the one table. A *crew* is the processes of one version in one role, and a *runner* is one of them, from the decision to start it. A request holds a
*booking* and an object a *seat*. Every start goes through one file, and one round retires idle processes of both kinds. The objects crate keeps what is about objects: the ring,
the folder, the grants and the hand-over that empties a retired process.

| Option | Verdict |
| --- | --- |
| Move the objects' hosts into the runtime crate | Not built. The pool would depend on storage and capture |
| A pool that is generic over its members, with an instance in each crate | Not built. It shares code, but keeps two tables and two views of the cores |
| **One table, in which a runner points to its host** | Chosen. The pointer has no type there, and is cast when a seat is taken |

There is one rule for growing: a crew gets another process when it is behind and a core is spare. But *behind* is still read from two signals. Requests can cost anything, so their load
is measured, five times a second. A failover opens thousands of objects between two measurings, so their load is estimated as it is handed out. We did not try either signal for the other kind.

Cron runs and the checks of uploads are in no crew, since each has a process to itself that ends with it. They start, count and are killed through the same pool.

## A second reading

We read the pool again for a request that reaches another tenant's or an old version's process, a process that ends under a request, leaks and hangs, and found none of those.
It did misjudge idleness. A process for objects counted as idle whenever it had no seat, even while it was starting or ran a request. Under memory pressure it was then
retired after a second. That freed nothing, since a retired process stays for its requests, and their calls needed a new process, which could be refused. A cluster test of that refusal had come to depend on this, so it now runs its request apart. Its memory also counted as about to be freed
for as long as a stream kept it, which spared empty processes at the cost of warm stateless ones. `one_that_is_starting_or_has_a_request_is_not_idle` and `a_request_keeps_its_process_for_objects_when_memory_is_short` hold the first fix (7729bef has both). The second has no test.

## Measured

The change was meant to cost nothing. One node of 4 cores, 100 shops, 500 requests a second, 20 s after 30 s, with dev builds side by side on a busy machine.
The later build also has other changes of the same hour, among them the new hand-over.

| | Two pools (c582e5b) | One (0853db3) |
| --- | --- | --- |
| CPU µs a request | 2,168; 2,185; 2,315 | 2,180; 2,168; 2,354 |
| MB a node | 2,081; 2,077; 2,067 | 2,082; 2,076; 2,083 |
| Write p99, ms | 56; 22; 22 | 49; 27; 22 |

The two tests of the memory budget then passed in 12 runs of 12, on 32 cores and on 2, at 347-391 MB. One hot tenant was not timed.
