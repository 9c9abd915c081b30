# Fewer wake-ups, and fewer small pages

## The problem

After the work on [the node's share](the-nodes-share.md) and [workerd's](workerds-share.md), the main job had 1.40 times 0.3.0's peak, at 0.74 of its CPU. The least that was wanted was 1.6 and 0.65.
At 6,500 requests a second all twelve cores were 96 to 100% busy, so only cheaper requests can raise the peak. New profiles were as flat as the old: no symbol in user space has over 3.1%.

## Each change by itself

An otherwise idle virtual machine with 32 AMD EPYC cores (Zen 3), whose host was taking CPU away. Four lone nodes share four cores, each with 25 shops at 250 requests a second and its own copies of both programs.
One of them is the reference. Cells are CPU as % of its in seconds 20 to 41: the median and range of six groups. Every answer was checked. The switches were not kept.

| Change | All | Node | Handlers | Objects | Verdict |
| --- | --- | --- | --- | --- | --- |
| *Without* the start of workerd's code in a huge page | 107 (104–110) | 99 (98–102) | 111 (106–115) | 110 (102–112) | **Kept** |
| *Without* the node's own tasks in the one queue | 105 (101–107) | 109 (105–111) | 100 (95–104) | 104 (98–111) | **Kept** |
| *Without* sockets that ask for room only once they are full | 99 (96–101) | 101 (100–102) | 100 (97–103) | 100 (91–103) | Dropped, for [the second time](the-path-apart.md#waking-for-room-to-write) |

### The start of workerd's code

The first 1.7 MB of the code shared 2 MiB with constants, and a huge page has one set of permissions, so they stayed in small pages. 13 to 15% of a process's samples fell there.
The padded copy's headers now start the code at the boundary.

Data gained nothing from the same treatment. These had a development build of the node, and nine groups each, or eighteen for the first:

| In a huge page too | Handlers | Objects | MB for 50 processes |
| --- | --- | --- | --- |
| The end of the code, where the allocator is, and most vtables | 99 (96–102) | 101 (94–105) | +40 |
| That, and the program's variables | 100 (92–102) | 100 (91–104) | +40 |
| Each part of a heap that is a quarter full | 101 (96–103) | 98 (94–104) | +100 |
| All of these | 100 (96–105) | 100 (94–108) | +145 |
| Nothing, which shows the noise | 100 (95–104) | 100 (95–105) | |

I also guessed that a process which wakes could prefetch its page tables. Each wake-up drew a variant at random, and 36,000 of each in handlers took 454 µs with no prefetch, 456 with the program's, and 462 with the heaps' too.
Prefetching the stack and each page of vtables gave 458. We take it that a miss on data overlaps with other work, and one on code stops the core. The machine has no counters to show that.

### The node's own tasks

The log, the store's connections and each object's task were tokio's own, so tokio woke a second thread whenever one was ready beside the queue's runner. They now have a lane in that queue.
On three nodes at 3,300 requests a second, a node slept 1.8 times a request in place of 4.2, and took 693 µs in place of 812. With the cores full it gains nothing: 586 against 590.

## How they could break a promise

| Promise | How it could break | What prevents that |
| --- | --- | --- |
| A busy node is not taken for a dead one | A renewal waits behind tenants' tasks | Its lane has eight steps in every nine |
| | It waits for a runner that is blocked or has no core | An own task that a timer or a socket wakes starts a runner of its own, up to one a core |
| Requests go on during a failover | Thousands of restores take every step | Every ninth step is a tenant's |
| The gate, the fence and order | Tasks run in another order | tokio promised none either, and the simulation draws its own |
| A panic ends one task | It unwinds the runner | The queue catches it, as tokio does. A release aborts in both cases |
| Stock workerd | The copy behaves otherwise | Only two headers differ, and a test checks that each byte keeps its address |
| The sandbox | 288 KiB of unwinding tables become executable | No tenant can write them, and they lie beside 76 MB of code. The sandbox assumes that the process may be taken over |
