# Can a request be much cheaper?

## The problem

The aim was 1.3 times the saved writes of 6313473 on three nodes, at 1,660 µs of CPU a request where that takes 2,230. Stock workerd with no durability takes 830.
Both gains of [fewer wake-ups](fewer-wake-ups.md) were in the code already, and later work, such as the timers and the signal of delay, had added 6 to 10% to the node's own share.

## A study of other architectures

It was made on 6313473, with switches in the real node and every answer checked. Its machine was shared, so ratios are good to about ±0.05. Its patch had no tickets, pipelining or hand-overs, so they are bounds.

| Design | CPU, of that build's | What it costs | Verdict |
| --- | --- | --- | --- |
| Handlers as a second worker in their objects' process, with the gate in the glue | 0.71 to 0.73 on one node; 0.77 to 0.82 on three | A handler no longer outlives its objects' process, and a looping one resets them. Invariants 1 and 3 rest partly on the tenant's process | Only for functions that ask. Not built |
| Two processes, joined by a socket of their own | 0.98 to 1.02 of workerd's share | | No |
| The same by shared memory | 0.85 to 0.92 of workerd's share | The gate moves as above, and a caller blocks for up to 5 ms | No |
| Many functions' handlers in one process | 0.86 to 0.88 of handlers' share, or 4% of a request | A loop or a crash hits other tenants | No, unless for memory |
| Each request sent to its objects' owner, with no offer | 0.91 to 0.92, and 0.87 to 1.02 with full cores | A node that has just fallen silent gives 502s | No |
| A function rests after each turn, so that its requests gather | 0.95 to 1.06 | Latency | No |
| A door without hyper | 0.95 to 0.99 | A second HTTP implementation | No |
| Start-up snapshots | Starts take twice as long, since each process makes its own | | No |
| The owner repeats an answer until the function's next commit | 0.76 to 0.88 | A function must mark its answers | Worth it, but not for unchanged code. [Workers Cache](workers-cache.md) serves those who ask |
| Objects of one process call each other natively | 0.93 to 0.98 | | Build it, unless it measures over 0.97 |
| Nearly all of them together | 0.52 to 0.68 | All of the above | |

It also found why a request costs twice what it does in a loop: a pause empties the caches. One read took 385 to 488 µs back to back, and 1,071 to 1,211 after 5 ms, in the same process.

## Bounds, measured again

On an idle machine, with [the rig of the quiet processes](quiet-processes.md#each-change-by-itself) and its changes. Each is one line changed in the glue of a release build, and none is safe.
Cells are % of the CPU without it, in two rounds. Each of these had its own copy of the program, so take 4 off the node and 1.5 off the total.

| Bound | All | Node | Handlers | Objects |
| --- | --- | --- | --- | --- |
| An object's stub is native if its object has an instance in that process | 95 (94–96); 95 (92–96) | 97; 96 | 101; 101 | 86; 85 |
| Stubs that can't be passed on | 102 (100–103); 101 (99–102) | 105; 104 | 98; 98 | 101; 99 |
| No ray in a call's address, for [the timers](timers.md) | 101 (101–103); 101 (100–102) | 104; 103 | 99.5; 99.3 | 101; 99 |

## Native calls between objects

**They would save up to 6.5%, which passes the study's bar. They are not built.** The bound has no gate, and tells the node nothing. Since the study, more has come to depend on the node's seeing each call:

| Today the node | A native call would need |
| --- | --- |
| Makes the caller's process wait for the callee's unsaved commits, and for its heir's word if it is a [straggler](stragglers.md) | A record in the ring, before any output, of whom the process has heard from |
| Holds, closes and sends back calls in a hand-over, and [passes on who is awaited](awaited-calls.md) | The glue to stop calling natively before each of those, with an answer that the node waits for, and a count of calls in flight |
| Sees a result's streams and stubs, and keeps the object for them | Some way to tell of those. Whether a result is plain is known only once the call has run |
| Keeps a stub's calls in order, across a callee's move to another process | A barrier at each change of way |
| Paces a swamped object, counts its calls for usage, and finds the idle ones | Each of those from the glue's counts |

That is a second path through hand-overs, and there was no time to add it to their simulation first. The gain also shrinks where it is wanted most:
a split shop's carts are seldom in their seat map's process. Whoever builds it should expect about 5% on three nodes, and start with the first two rows.

## The result: both aims are missed, and the peak may have fallen

455ecbb0 peaked at 797, 752 and 0 saved writes a second, and 6313473 at 910, 950 and 737. At 3,300 requests a second they took 2,139, 2,132 and 2,676 µs a request against 2,134, 2,359 and 2,151, and write p50 was 11, 12 and 20 ms against 11, 13 and 12. [A later entry](the-lower-peak.md) follows that up.
A request costs about the same, and the median peak is 0.83 times as high. These are the climbs' write p99, in ms.

| Requests a second | 6313473 | 455ecbb0 |
| --- | --- | --- |
| 3,300 | 46; 42; 37 | 25; 27; 217 |
| 4,600 | 47; 51; 70 | 57; 47; 225 |
| 4,876 | 53; 54; 227 | 64; 143; 328 |
| 5,169 | 89; 70; 315 | 664; 463; not run |
| 5,479 | 67; 74; not run | |
| 5,807 | 116; 88; not run | |

In the third run of 455ecbb0 the cores waited 11.6 s for their host, against 1.3 s at most in the others. The 3 to 4% that [quiet processes](quiet-processes.md) save in this shape doesn't show here, among all the other changes.

**Why the tail breaks two steps sooner was not found,** nor why a node's death after the climb stalls objects for 7.8 to 9.7 s, against 5.8 to 6.3. CPU at the first rate doesn't explain either.
My guess is that nodes near their peak count as delayed, so that shards and handlers move and start cold processes. [A later trace](the-lower-peak.md) found no move, and a peak that is about level. The quiet processes' changes were not tried apart at the peak.

1,660 µs is 22% below this build. Native calls would give 5 or 6, and [a guided build](the-nodes-share.md#a-profile-guided-build) about 5. I know no source for the rest that leaves functions unchanged and handlers apart from their objects.
