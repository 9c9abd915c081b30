# Cold processes: huge pages, or fewer processes

## The problem

After [running together](running-together.md), workerd was three quarters of a request's CPU, with no function above 2.1% of its samples.
The same code takes half as long in one hot process. With 100 processes taking turns, each request begins with cold caches and a cold TLB,
and workerd has 76 MB of code.

## Rivals, on stock workerd

100 shops with native objects and no durability, 500 requests a second on 4 cores. All four ran at once, on cores that rotated. Three rounds.

| | CPU µs a request | Of the first | MB |
| --- | --- | --- | --- |
| A process each | 1,212; 1,153; 1,218 | | 1,580 |
| **The same, with code in huge pages** | 990; 908; 974 | 0.79–0.82 | 1,630 |
| 17 functions a process | 1,016; 961; 1,021 | 0.83–0.84 | 710 |
| A process each, with a 1 MB semi-space and no parallel collector | 1,228; 1,154; 1,202 | 0.99–1.01 | 1,560 |

Huge pages gain as much CPU as sharing, and cost no isolation, so they were built (8877eb8). Sharing was not. It would halve memory, but a deploy,
a loop or a kill would then hit a tenant's other functions, and grants, gates and limits all assume one version in a process. [A later trial](sharing-processes.md) timed the two together.

## Why two earlier trials saw nothing

There were two obstacles, and each alone is enough.

- workerd's code lies 4 KiB earlier in the file than in memory, and asks for 4 KiB alignment. The file's cache was in huge pages
  already ([sandbox.md](sandbox.md)), but no process could map one. So the node runs a padded copy. Only offsets and alignments in its headers differ, which a test checks.
- The node's allocator turns huge pages off for the whole process, and children inherit that. It also stops huge mappings of files.

Turning them on for good would inflate 100 small heaps on hosts whose policy is `always`. So the capture library turns them on before `main`,
touches each 2 MiB of code once, and turns them off. Handlers' processes get a library that does only that. It went by mistake when [huge heaps](a-spikes-first-seconds.md) were taken out, and now has a test. The load address keeps 9 fewer random bits.

## In the product

One node of 4 cores, 100 shops, 500 requests a second, 15 s after 30 s; three side by side, three rounds.

| CPU µs a request | In workerd | In all | Of the floor |
| --- | --- | --- | --- |
| Small pages | 1,434; 1,485; 1,503 | 1,899; 2,014; 2,030 | 1.69–1.71 |
| Huge pages | 1,197; 1,244; 1,261 | 1,681; 1,785; 1,797 | 1.50–1.51 |
| The floor: stock workerd, in small pages | 1,112; 1,193; 1,190 | | |

Write p99 in those runs was 93, 64 and 49 ms against 96, 46 and 190. The store shared its core with builds, so we draw nothing from that.

## Nodes that start together

A later `smaps` showed 26 of the code's 74 MB in huge pages, on a machine where many nodes had first started at once. They had all loaded the same file.
We dropped a copy from the cache, loaded it as a node does, and counted which of its 74 huge pages could be mapped:

| Processes that load it at once | As it was | With `MADV_RANDOM` (a62d117) |
| --- | --- | --- |
| 1 | 74 | 74 |
| 3 | 46; 74 | 74 |
| 16 | 30 | 74 |

We take it that read-ahead which meets another's pages goes on in small ones. The advice turns it off. Pages that are already cached stay as they are, so a machine keeps the loss until the file
leaves its cache. Earlier figures from several nodes on one machine may have had it. Its cost was not measured on a quiet machine.

## Heaps

[Huge heaps were taken out](a-spikes-first-seconds.md#huge-heaps-were-taken-out) because they made sparse buffers resident. But a quiet process's allocator had 10.7 of its 14 MB resident, and V8 4.2 of 4.6.
So since d9490fd the library moves a 2 MiB part with `MADV_COLLAPSE` once seven eighths of it are there. It looks at one part every 32 sleeps, moves each once, and follows only the first 32, so a process gains 8 MiB at most.

That saves 3.5% of workerd's CPU for 1% more memory. Huge pages from the start would save about 5% for 50% more: see [the figures](workerds-share.md#each-change-by-itself).
