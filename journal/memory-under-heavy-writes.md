# What a long queue's memory was

## The problem

A queue keeps nothing in memory for a waiting message, yet its owner's memory rose to 330 MiB as the backlog grew. We had guessed at
"the log's bounded buffers", and lengthened the test's warm-up until it passed. The suspects were SQLite's cache (4 MiB), storage's
hash for each page (about 0.6% of the file), the log's tail, merges, and the allocator.

## Finding it

mimalloc takes its settings from the environment, so the first experiment needed no build. These are single runs of the queue's
memory test on a very busy machine: the largest node's anonymous memory while a million messages of 420 B go in and come out, and
the growth over the second half million, which the test limits to 100 MiB.

| Freed memory is kept for | Packs' buffers | Peak MiB | Growth MiB |
| --- | --- | --- | --- |
| 4 s, the default | As they were | 436 | 87 |
| 0.4 s; 0.04 s | As they were | 362; 228 | 64; 51 |
| No time | As they were | 190 | 29 |
| 4 s | Exact | 365 | 36 |
| 4 s, but none for 6 MiB and more | Exact | 421, 269 | 90, 79 |
| 0.8 s, but none for 6 MiB and more | Exact | 259, 264 | 53, 45 |
| 0.1 s, but none for 4.5 MiB and more | Exact | 194 | 43 |

So over half was memory that had been freed. Writing 20 MB a second passes each byte through a turn, a segment, a fold and several
merges, each with buffers of its own, and the allocator kept the last 4 s of them. An idle process kept them for good, since
mimalloc purges only as a side effect of later work.

The part that was in use did follow the backlog, in steps. A longer queue brings larger merges, and then a second worker. Each
read 4 MiB ahead for each of up to 16 inputs, and filled its 8 MiB parts in a buffer that had doubled to 16.

## What we chose

- A part's buffer has its exact size, a merge's inputs share 8 MiB of read-ahead, and a merge has one upload in flight.
- Freed memory is kept for 0.8 s, a pack's part not at all, and a timer purges every 5 s.

0.1 s was smaller still, and we first chose it. But R2 transfers of 8 MiB then paid for page faults: a get took 53 and 60 ms of CPU
against 40 and 36, and a put 85 and 90 against 73 and 67 (two runs each, in turn, on quiet cores).

With 0.8 s, the same transfers cost what they did before (ratios of 1.01, two runs each). `--only large-queue` gave a peak of 217 MiB
and 195 at rest for a million messages before (one run), and 115 and 21 after (medians of three, with the same day's other changes,
such as 5572887). The test has its first warm-up again, and grew by 45 MiB. What still grows with a backlog is the hash for each page.
