# Figures of 0.3.0 to 0.5.0

These stood in the manual until it kept only those of the current code. [The benchmarks](../docs/internals/benchmarks.md) have the shapes and the flags, and [benchmarking](benchmarking.md#figures-of-releases-before-030) the figures before 0.3.0.

## Many tenants

    cargo xtask bench climb --binary PATH --seconds 12 --rate 3300 --peaks 5200    # 4100 for 0.3.0
    cargo xtask bench slow-store --binary PATH --no-peer --short --seconds 10

The two builds took turns on an otherwise idle virtual machine with 32 AMD EPYC cores, with MinIO in memory on four of them. 0424cf5 was
[guided by a profile](../docs/operations.md#install), and 0.3.0 has no such build. Every run is listed. A step of 12 s passes more easily than one of 60 s.

| | 0424cf5 | Release 0.3.0 | Ratio of medians |
| --- | --- | --- | --- |
| **Peak saved writes/s** | 888; 954; 942 | 534; 671; 704 | 1.40 |
| Requests/s at that peak | 5,512; 5,843; 5,843 | 3,300; 4,100; 4,346 | |
| At 3,300 requests/s: CPU µs a request | 2,041; 2,031; 1,970 | 2,826; 2,755; 2,759 | 0.74 |
| Write p50, ms | 9.9; 9.6; 8.8 | 18; 17; 17 | 0.56 |
| Write p99, ms | 27; 26; 23 | 53; 42; 35 | 0.62 |
| MB a node | 4,094; 4,140; 4,108 | 4,280; 4,208; 4,402 | 0.96 |
| Longest stall when a node dies at that rate, s | 5.5; 5.1; 6.0 | 8.4; 8.2; 7.8 | 0.67 |
| One shop on a store that is 20 ms slower: write p50, ms | 32; 31; 33 | 75; 75; 74 | 0.42 |
| Its read p50, ms, since [reads wait for that put too](../docs/internals/requests.md#puts-that-a-write-waits-for) | 23; 23; 24 | 2.5; 2.5; 2.3 | **9.1** |

The first two peaks of 0424cf5 each came after a step that missed the 100 ms. 0.3.0's first run tried no rate between 3,300 and 4,100.
The last two rows are of 34af90e, with other clusters on the spare cores.

At 2,030 µs a request the 12 cores allow 5,900 requests and 960 saved writes a second. Its two workerds' share, 1,350 µs, would allow 8,900 and 1,450.

## A sale opens

Nodes share out 20 cores, and serve 1,500 requests a second to about 500 shops. One cold function with eight seat maps then gets a crowd, with `cargo xtask bench opening --seconds 10`. Every run of c1ebf81, on a virtual machine with 32 AMD EPYC cores:

| Nodes, and the crowd | Sale | Write p99, ms: opening; afterwards | Gave up | Others' write p99, ms: before; during; from 5 s after the kill |
| --- | --- | --- | --- | --- |
| 20 of 1 core; 3,000 a second in 1 s | Unannounced | 5,177; 680 | 0 | 201; 356 |
| | Announced | 827; 680 | 0 | 426; 381 |
| | The busiest node is killed at 3.5 s | 9,437; 1,573 | 1 | 360; 565; 438 |
| | The same, on a new cluster | 7,274; 1,278 | 0 | 68; 516; 451 |
| The same in 10 s | Unannounced | 950; 2,556 | 0 | 262; 328 |
| | Announced | 672; 754 | 0 | 397; 393 |
| 5 of 4 cores; 4,000 a second in 1 s | Unannounced | 1,311; 541 | 0 | 195; 299 |
| | Announced | 557; 557 | 0 | 266; 291 |
| | The busiest node is killed at 1.7 s | 9,699; 557 | 0 | 244; 3,178; 250 |

No healthy node was expired, and no other tenant's buyer gave up. The dead node's own tenants wait for its failover.

**Writes were slow even before each sale, and we don't know why.** On another such machine, 4797fa5 had 18 to 34 ms there, and the first two rows were 2,556; 62 and 127; 70.
Those two builds have not run side by side, so this may be a regression, though [not from the door's last changes](a-kill-in-the-opening.md#measured).

## One hot tenant

One shop runs on three nodes of 2 cores, at a fixed rate, with `on-sale --short --seconds 10 --rate R`. The *peer* is the same workerd in its cluster mode.
The two ran side by side on the machine above, and neither peak was sought. Leasehold starts cold with no ramp, and 377 to 4,153 attempts in each run were refused or timed out.

| | Requests/s | Saved writes/s | Write p99, ms | CPU µs a request |
| --- | --- | --- | --- | --- |
| 34af90e | 2,400 | 391; 377; 386 | 116; 95; 90 | 1,433; 1,357; 1,469 |
| The peer | 300 | 49; 48; 48 | 67; 78; 58 | 2,735; 2,402; 2,748 |

## Calls and services

One operation a request, flat out, on three nodes of 2 cores. Stock workerd runs its cluster mode on the same cores. That has no service bindings, so for those rows both Workers are in one plain workerd.

    cargo xtask bench services --seconds 2 --only kv    # also d1, binding and object

Cells are operations a second: the median and range of three runs. Two clusters ran at a time on a virtual machine with 32 AMD EPYC cores, whose host was taking CPU away, so the figures are rough.

| Operation | 0.3.0 | fb0c979 | Stock workerd | Share of stock's rate |
| --- | --- | --- | --- | --- |
| None | 24,876 (20,679–25,822) | 19,759 (18,936–22,752) | 47,313 (38,572–51,229) | 0.44 (0.42–0.49) |
| A cached KV get | 12,587 (11,964–14,012) | 12,265 (11,917–13,232) | 20,347 (17,572–20,373) | 0.65 (0.60–0.68) |
| One D1 database: a row by its key | 597 (554–901) | 2,465 (2,459–2,986) | 2,203 (2,159–2,417) | 1.12 (1.02–1.38) |
| 100 rows | 504 (504–701) | 1,980 (1,744–2,073) | 1,424 (1,360–1,478) | 1.34 (1.28–1.46) |
| An insert | 648 (529–831) | 472 (447–607) | 1,573 (1,393–1,577) | 0.32 (0.30–0.39) |
| A service binding: `fetch` | 3,222 (3,098–4,185) | 5,511 (5,294–5,650) | 24,527 (24,391–30,565) | 0.22 (0.18–0.23) |
| RPC | 8,749 (7,535–9,551) | 9,863 (8,509–10,005) | 25,296 (23,251–27,666) | 0.36 (0.34–0.43) |
| One object: `fetch` | 3,044 (2,759–3,538) | 3,399 (3,230–4,337) | 4,362 (3,407–4,925) | 0.74 (0.69–1.27) |
| RPC | 6,536 (6,228–7,551) | 5,111 (4,604–5,202) | 7,020 (5,557–7,468) | 0.74 (0.68–0.83) |

Release 0.3.0 exported 328 MB from D1 in 14 s and imported them in 73 s, in one run of the ignored test `a_dump_of_over_300_megabytes_goes_out_and_in` on a busy machine.

## Failover

Measured for 0.3.0. Five nodes of one core each ran 150 ticket shops at 750 requests a second, which kept them about half busy, on a busy AMD EPYC with one MinIO.
Clients waited 5 s for an attempt. [Load testing](../docs/internals/load-testing.md#a-whole-run-on-many-machines) has the commands.

| Event | Longest stall in each run |
| --- | --- |
| The busiest shop's node is killed | 3.9, 4.4, 4.4 s. Write p99 is under 0.2 s again 5 s after the kill |
| The leader is killed with it | 3.7, 5.8, 6.2 s |
| Every coordinator is killed with it, and they restart 3 s later | 8.5, 10.2, 11.2 s |
| A node that clients don't enter at is paused, at 650 requests a second | 3.4 s |
| A scribe is killed, among 13 nodes that share the five cores | 3.8 s |
| Every node is restarted in turn, at 600 requests a second | 0.7 s. No call failed for a move |

## Large objects

Measured for 0.3.0. The longest wait of a client that keeps writing to one object, on three nodes on one busy machine of 32 cores, in a test build. The
store is a mock with 20 ms for a get, 35 ms for a put and 80 MB/s for each request. The rows are random bytes.

| Object | Deploy | Drain | Kill | Until the file is whole |
| --- | --- | --- | --- | --- |
| 1 GB, three runs | 0.16–0.17 s | 0.34–0.38 s | 3.8–4.0 s | |
| 4 GB | 0.17 s | 0.41 s | 3.4 s | 10.5 s |
| 10.7 GB | | | 3.4 s | 29 s |
| A queue of 1.65 GB | | 0.79 s | 3.7 s | |
| Ten facets of 100 MB, two runs | | | 5.3–5.7 s | |

A small object in the same runs waits as long for a drain or a kill.

## Stores

Measured for 0.3.0. Storage alone, for 30 nodes on one store that each take 100 writes a second. A write is two commits of 400 bytes in series, and workerd's
time is not in it. Nodes talk over TLS on loopback. MinIO is real, with its data in memory. The other two are mocks with lognormal delays.

| Store | Writes go to | Write p50, ms | Write p99, ms | Puts a second | Cost of puts |
| --- | --- | --- | --- | --- | --- |
| MinIO | The own log of one node alone | 7, 7, 8 | 11, 14, 16 | 198–209 | 0.6–0.7 of a core |
| | Own logs | 71, 72, 157 | 313, 364, 635 | 2,640–3,860 | 4.1 cores, all that it could get |
| | Scribes | 21, 21, 22 | 48, 58, 59 | 264–266 | 1.0 core |
| Like S3 Express (p50 6, p99 12 ms) | Own logs | 18, 19, 19 | 27, 29, 30 | 5,320–5,530 | $520–540 a day |
| | Scribes | 28, 35, 38 | 38, 54, 70 | 263–265 | $26 a day |
| Like S3 Standard (26, 100 ms) | Own logs | 89, 89, 90 | 163, 164, 167 | 3,410–3,430 | $1,470–1,480 a day |
| | Scribes | 81, 85, 95 | 134, 136, 162 | 293–297 | $127–128 a day |

Each cell has three runs of 12 s, sorted. All nodes and MinIO shared 6 cores of a 32-core AMD EPYC that had other work (load average 8–105),
so the times are upper bounds. Prices are $0.005 for 1,000 puts on Standard and $0.00113 on Express, without its fee for bytes or traffic between zones.

    cargo run --release -p leasehold-storage --example region -- --p50-ms 26 --p99-ms 100   # --alone for own logs, --bucket for MinIO

On a quick store that could bear own logs, scribes add 10 ms or more to such a write's median. The aim of 8 ms is missed.

Three idle nodes and three coordinators make 4.6 puts and listings a second, and 30 gets. On S3 Standard that is $60 and $31 a month.

A scribe uses 0.3–0.5 of a core for 5,700 messages a second, from 30 owners, and 0.6 for 9,900, from 64.

## The soak

Release 0.2.1 passed one run on six cores of a busy machine, with 88 faults, 1.1 million checked calls and a longest stall of 7.1 s.
