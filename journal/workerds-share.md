# workerd's share of a request

## The problem

After [kept sessions](one-frame-each-way.md), workerd took 1,460 µs of the on-sale's 2,300, half in handlers and half in objects. Half of 0.3.0's cost is about 1,500 in all.

## The profile

`perf record` on one node's workerds: 50 shops at 550 requests a second, on a busy machine. Figures are % of that kind of process, by symbol.

| | Handlers | Objects |
| --- | --- | --- |
| Kernel | 14 | 15 |
| workerd's Rust: HTTP and the event loop | 17 | 8 |
| V8's runtime and API; its built-ins; compiled JavaScript | 13; 8; under 2 | 9; 6; under 2 |
| workerd's C++ and its bindings | 18 | 13 |
| Promises (`kj`); Cap'n Proto | 11; 3 | 13; 6 |
| Allocator | 6 | 5 |
| SQLite | | 8 |
| Collecting garbage; compiling | 1.2; 0.5 | 0.8; 0.6 |

No symbol in user space has over 2.1%. So no tuning of V8 could gain much, and what is left is to run workerd less often. `strace` and `smaps` showed where:

- Two in five of a handler's wake-ups only said that a socket had room.
- Each cart woke its process for a grant, and again for the revocation.
- Under half of workerd's code was in huge pages: see [huge-pages.md](huge-pages.md#nodes-that-start-together).
- Each new object threw an exception, with a stack trace, to learn that it was an object. That was 1.4% of objects' samples.

## Each change by itself

An otherwise idle 32-core EPYC virtual machine. Four clusters of one node share 4 cores, each with 25 shops at 275 requests a second, and one of them is the reference.
Cells are CPU as % of the reference's in seconds 24 to 44: the range of five rounds. A first round, in which the new machine was slow and like builds differed by 17%, is left out.
Every answer was checked. The switches were variables in a development build, and were not kept. The reference has d00aedc and bd2d713.

| Variant | Handlers | Objects | Memory | |
| --- | --- | --- | --- | --- |
| The reference again, which shows the noise | 97–104 | 98–106 | 97–101 | |
| *Without* d00aedc, so that room is always reported | 103–107 | 101–107 | 98–100 | The node, 101–103. **Kept** |
| *Without* bd2d713, so that new objects throw | 98–103 | 101–109 | 97–102 | Within the noise. **Kept** on the profile's word |
| Heaps in huge pages from the start | 91–96 | 92–98 | **150–155** | |
| Only the parts that are half full, moved later | 94–98 | 91–99 | 105–107 | **Kept**, at seven eighths full |
| Each process on one core | 98–99 | 96–98 | 96–99 | Not tried near the peak |
| `--always-sparkplug` | 94–99 | 97–101 | 102–103 | |
| `--no-lazy-feedback-allocation` | 98–102 | 96–103 | 101–102 | |
| `--no-flush-bytecode` | 94–100 | 98–101 | 98–100 | |
| `--single-threaded-gc` | 97–101 | 98–101 | 100–101 | |
| Those four together | 96–102 | 96–102 | 102–104 | |
| Maglev after 100 calls | 97–101 | 97–101 | 100–102 | |
| `--no-turbofan` | 96–100 | 94–101 | 99–100 | |
| `--single-threaded` | 96–100 | 97–104 | 97–99 | |
| A semi-space of at most 1 MB | 98–102 | 97–107 | 99–101 | |
| One of at least 4 MB | 100–102 | 98–101 | 109–110 | |
| workerd's gate `no-idle-gc` | 98–102 | 99–103 | 99–100 | |
| Its gate `v8-fast-api` | 98–101 | 97–100 | 99–101 | |
| tcmalloc's caches by virtual core | 99–102 | 99–102 | 99–101 | |
| No `--verbose` | 97–102 | 99–103 | 99–102 | |
| No limit on the heap | 96–103 | 96–105 | 99–102 | |

On the busy machine the four V8 flags had seemed to save 4% and then 14%. That was noise, and no flag was kept.

The same layout with release builds, in seconds 60 to 85, when carts also leave. Cells are µs a request: the median and range of seven groups of cores, in one round.

| | Node | Handlers | Objects | MB |
| --- | --- | --- | --- | --- |
| Before (2ef301c) | 851 (834–888) | 755 (740–774) | 801 (784–834) | 1,050 |
| **All that was kept** | 745 (728–781) | 696 (689–731) | 685 (656–713) | 1,046 |
| Without [posted grants](posting-grants.md) | 784 (778–806) | 703 (689–733) | 746 (714–760) | 1,060 |
| Without [full parts of heaps in huge pages](huge-pages.md#heaps) | 750 (737–777) | 724 (702–745) | 708 (690–738) | 1,034 |

## In the product

Release builds in turn, with `cargo xtask bench many-tenants --no-floor --rounds 1 --seconds 15 --rate 3300` on the same machine. None gave up. Both ran one copy of workerd, so the gain from nodes that start together is not in this.

| | 2ef301c | With these changes |
| --- | --- | --- |
| CPU µs a request | 2,328; 2,272; 2,295 | 2,097; 2,232; 2,089 |
| In workerd | 1,485; 1,455; 1,459 | 1,323; 1,409; 1,311 |
| Write p50, ms | 12.7; 12.0; 12.2 | 10.1; 11.5; 10.4 |
| Write p99, ms | 33.8; 31.5; 39.9 | 22.8; 25.6; 28.7 |
| MB a node | 4,135; 4,167; 4,133 | 4,175; 4,163; 4,173 |

## Reports of room

The preload library stops a socket's reports of room once one has been delivered, and starts them again when a write falls short. A missed start would hang a stream.

| Option | Verdict |
| --- | --- |
| Stop them after a whole write | Not built. workerd watches a second descriptor of each HTTP connection for a hang-up, and never writes to it |
| **Stop them after a report** | It covers both. An event names only workerd's token, so the library registers the descriptor in its place and swaps it back |

It relies on what the gate does: bytes leave only by `write`, `writev` and the `send` family. Hang-ups and errors are reported whatever is asked for.

## A find on the way

workerd keeps tcmalloc's per-core caches off on Linux 6.19 to 7.0.13, whose restartable sequences break them. The node's `GLIBC_TUNABLES` overrode that, and since a670209 doesn't. We know this from workerd's source, and had no such kernel to try.

## What is left

workerd still takes about 1,300 µs, against 800 with no cluster. We see no way to 1,000 with two processes.

| Lead | Estimate of the whole request |
| --- | --- |
| A cart's `fetch` in a kept session, with the glue making the `Request` | 3–4%. It would have to imitate an incoming request, and park responses that stream |
| A handler's call sent by the preload library | 5% by a prototype. It would have to imitate an RPC's promise |
| Holding a handler's `Finish` back for its next call | 1% |
| A new object's file calls, and its log's index | Under 1%. Most of its cost is SQLite's parser and workerd's own set-up |
