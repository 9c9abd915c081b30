# What a quiet process costs

## The problem

[At full size](the-full-size-table.md) a request took 6 ms of CPU, against 2.2 on one machine, and 0.85 of a core on each node didn't grow with the load.
A node there has over 500 processes for 200 to 500 requests a second. The benchmark's has 230 for 1,100. So I gave one node the fleet's shape: 250 shops, drawn by Zipf 0.99, at 200 requests a second.

| That node, a release build on a busy Xeon | Node | Handlers | Objects |
| --- | --- | --- | --- |
| CPU µs a request, in two windows | 1,134; 1,052 | 1,102; 998 | 1,218; 1,095 |
| Times that a process's main thread was run, for each request | | 5.3; 3.7 | 5.7; 4.3 |
| The least that the protocol needs | | 2 | 1.3 |
| CPU ms a second, a minute after the last request | 48 | 15 | 18 |

The profiles were as flat as [the earlier ones](fewer-wake-ups.md). Counting wake-ups with `strace` showed more:

- **workerd's allocator has a thread that wakes every second,** for 60 to 80 µs. In an idle handler it was all that ran.
- **A quiet function's calls were tidied up alone.** A call's last messages wait 0.1 s [for the next call](one-frame-each-way.md), but by their rates two calls in three here have no next one by then.
  Each such request woke its handler once more and its object twice more, and the node for each of those and for each reply.
- **The node's rounds visit every process.** The measuring of delays rebuilt a table of them 20 times a second, and each process for objects had a timer of 0.5 s.

## How the changes could break a promise

| Promise | How it could break | What prevents that |
| --- | --- | --- |
| Invariants 1 to 7 | | Only messages that follow an answer wait longer, and only on their way into a process. Nothing stored or sent between nodes changes |
| A hand-over cuts no work, and waits for none that isn't there | An object whose finished call is still open seems to be at work | The node sends what is waiting before it looks. An object that *made* a call waits for the callee's last word, so an open call keeps its 0.1 s |
| An idle object sleeps at most 1.1 s late | The ends come in two rounds, and each could wait 1 s | The second only frees memory. `[onHibernate]` ran 10.1 to 11.0 s after a `fetch`, an RPC, a kept session and a nested call. Before, it ran after 10.1 to 11.1 |
| Bounded memory | A burst's ends wait for a call that never comes | They go after 1 s, or at 64 KiB |
| A process gives its memory back | The allocator's thread would have done that | It releases at a rate that workerd leaves at zero, by the sources of both |
| A loop, a hog or a frozen process is stopped as soon as before | A quiet process is looked at less often | It is not: the watchdog still reads every process's CPU time in every round |
| A process whose heap has run out is noticed | Its check has no timer | The watchdog's round wakes it after 30 ms of CPU time. The check after 10 s keeps its timer |

## Each change by itself

Release builds on an idle 32-core EPYC virtual machine. Four or five lone nodes share four cores, each with its own load, and every answer was checked. Cells are CPU as % of the node that has all the changes:
the median and range of six such groups. The switches were not kept.

| 100 shops at 80 requests a second | All | Node | Handlers | Objects |
| --- | --- | --- | --- | --- |
| With all of them, µs | 3,603 | 1,496 | 940 | 1,057 |
| *With none* | **115** (114–117) | 117 (116–120) | 112 (111–115) | 116 (113–120) |
| *Without* the allocator's thread asleep | 105 (102–111) | 104 (101–106) | 109 (107–112) | 106 (99–117) |
| *Without* the longer wait of finished calls | 105 (103–108) | 107 (105–110) | 103 (101–106) | 104 (101–110) |

| 20 shops at 220 a second, which is the benchmark's shape; two rounds | All | Node | Handlers | Objects |
| --- | --- | --- | --- | --- |
| With all of them, µs | 2,655; 2,854 | 1,032; 1,114 | 826; 880 | 746; 815 |
| *With none* | **106** (105–107); **104** (104–107) | 109; 107 | 103; 103 | 105; 102 |
| *Without* the longer wait | 104 (100–104); 101 (100–103) | 103; 101 | 103; 102 | 104; 101 |

A first round of the upper table is left out. The machine was new, handlers took five times as long in all variants, and "with none" was 104 (99–109).

**The rig had a bias, which I saw only afterwards.** Nodes that run the same file share its code in the caches. A node with a copy of its own took 3 to 5% more, though its Rust was the same.
That holds for "with none" and for the allocator's row, so take 1.5 off their totals. The rounds had no switch. What is left for them is about 7% of the node in the upper table.

### An idle node with 500 processes

Development builds side by side on the busy Xeon, in the third and fourth windows of 35 s after the last request. Cells are CPU ms a second.

| | Node | Handlers | Objects | Wake-ups of workerd a second |
| --- | --- | --- | --- | --- |
| Before | 62; 64 | 17; 15 | 19; 15 | 560; 531 |
| After | 42; 43 | 0; 0 | 1.9; 0.6 | 26; 6 |

The node still reads each process's CPU time, and visits each crew and each host, five to ten times a second.

### The allocator's thread

The preload library knows the thread by its name, and holds it after each sleep until the event loop has polled 256 times. A busy process is tuned every second, as before.
Longer and longer sleeps would have needed no hook in the loop, but would leave a process untuned for the first half minute of an opening.

### Finished calls

What is queued for a line that has ended now waits 0.75 to 1 s. I had meant to let a handler's wait for good, which would save perhaps 1% more on a quiet node. But the same path releases the stubs of
calls that failed, and their disposers must run.

The waits of all connections end on common beats, 0.25 s apart, as do spare sessions. So the node wakes once for all of them, and a session's end travels with its call's.

An object's call on another still takes three more wake-ups, two of them 4 ms apart. The caller's switch could release the caller's export along with the answer. But the callee's own release would then
meet an id that is in use again. It was not built, for an estimated 1%.

### The node's rounds

The watchdog makes one system call for a quiet process, where it made three: it keeps the id of the process's clock, and one `waitid` tells whether any child is frozen.
Looking at quiet processes less often was rejected. A timer can start a hog at any moment, and it would have had a second in place of a fifth.

## What gained nothing

The same machine and the benchmark's shape, in two rounds. Cells are % of the node's own CPU, where a copy of the file alone costs 103 to 105.

| Trial | Node | Verdict |
| --- | --- | --- |
| The node's 72 MB of code copied into huge pages | 108 (107–112); 108 (107–111) | No. Its misses seem to be the caches', not the TLB's |
| That, and its heap moved into them | 104 (101–108); 105 (101–109) | The heap alone may give 1% of a request. Not built |
| *Without* runners that rest between bursts, on a shared file | 101 (99–102); 101 (99–101) | "Let the queue's runners rest between bursts" was taken out again. The profile had promised 2.5% |

## The rest of the 0.85 core

I expected to find most of it in something periodic, and found a tenth. These are single runs on the busy machine, before the changes.

| Suspect | Measured |
| --- | --- |
| 500 idle processes, and the node's rounds over them | 0.07 of a core |
| A node with nothing at all | 0.014 |
| Peers: 30 idle nodes, with 35 processes each | 0.02 for each node, those 0.014 included |
| 600 tenants | Rendering their metrics was under 2% of the node |
| Starts | About 30 ms of CPU each, of which the kernel has a third and V8's parser and compiler a fifth. The fleet's 202,000 come to 0.07 of a core for each node, and more on its slower machines |

So most of it is probably no fixed cost. A request is dearer the quieter its function is, since it finds cold caches, a closed connection and a sleeping object. A straight line through two rates then meets zero too high.
The fleet's tunnels are in that figure too. None of this was measured on a fleet.
