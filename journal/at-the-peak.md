# What is left at the peak

## The problem

[Two changes](fewer-wake-ups.md) had each saved 5 to 7% of a request's CPU, and history and stored logs had been turned on. Nothing had measured them together.
The least that was wanted was 1.6 times 0.3.0's peak at 0.65 of its CPU. **Both are still missed, and nothing tried below was kept.**

All runs were on otherwise idle virtual machines with 32 AMD EPYC cores, and every answer was checked. The trials of pages and settings read back every seat map and one cart in 50, and their switches were not kept.

## Two sets of climbs

[The benchmarks](earlier-figures.md#many-tenants) have the method and the later set. In this one the steps began at 5,843 and 3,868 requests a second, and the node died at 3,300.

| | 04009f6, guided | Release 0.3.0 | Ratio of medians |
| --- | --- | --- | --- |
| Peak saved writes/s | 1,000; 548; 1,010 | 527; 654; 683 | 1.53 |
| CPU µs a request at 3,300 a second | 1,967; 2,037; 1,851 | 2,946; 2,808; 2,915 | 0.67 |
| MB a node | 4,163; 4,162; 4,154 | 4,217; 4,397; 4,217 | 0.99 |
| Longest stall, s | 5.6; 6.9; 5.7 | 9.8; 9.2; 9.2 | 0.61 |

548 and 527 are runs that missed the 100 ms from their first step up. The later set gave 1.33 and 0.70, on another machine. The two builds did not run side by side, so we can't rule out a loss between them.
Before the two changes, 0424cf5 had 1.40 and 0.74 in steps of 12 s. So the CPU has fallen, and no gain in the peak is shown.

A kill at 3,300 flatters the faster build, which has more room there. The climb now kills at each build's own peak, and the stalls are then about alike.

## History and stored logs

Three lone nodes of 04009f6 shared four cores, each with 100 shops at 400 requests a second. Cells are CPU as % of the one with both on: the median and range of eight groups.
Four more groups ran while the host was taking CPU away, and gave 79 to 110. The shop prints nothing, so this is not the cost of a line.

| | CPU |
| --- | --- |
| `--log-days 0` | 100 (97–105) |
| `--history-days 0` | 100 (93–105) |

## Pages and V8's threads

The rig is [the same as before](fewer-wake-ups.md#each-change-by-itself), with 18 or more nodes for each row. I expected 2% of a request from the node's pages, and 1% from V8's helper threads.

| Change | CPU, % of the reference |
| --- | --- |
| Full parts of the node's heap in huge pages | The node, 99 (94–105) |
| Its code too, by `MADV_COLLAPSE` | The kernel left the code in small pages |
| Its code too, as an anonymous copy | The node, 103 (99–106), and 16 MB more |
| No parallel scavenges, no scavenges as tasks, no concurrent sweeping of buffers | Handlers, 100 (97–102); objects, 100 (93–106) |
| Nothing, which shows the noise | Handlers, 101 (97–102); objects, 100 (95–107) |

## Near the peak

A plain build on three nodes of 4 cores at 6,100 requests a second, with one setting changed every 4 s. Each cell has three runs. In all rows but the first, no tenant gives way.

| Setting | CPU µs a request | The median second's write p99, ms |
| --- | --- | --- |
| As shipped, but with the node in huge pages | 1,829; 1,778; 1,789 | 541; 135; 401 |
| No tenant gives way | 1,857; 1,789; 1,756 | 549; 133; 69 |
| Objects' processes at nice 0, not 5 | 1,828; 1,827; 1,843 | 500; 68; 92 |
| That, with `SCHED_BATCH` for workerd | 1,826; 1,753; 1,820 | 139; 70; 1,622 |
| Busy processes get more weight | 1,887; 1,864; 1,773 | 446; 197; 135 |
| `SCHED_BATCH` for all, and a second runner after 2 ms | 1,836; 1,757; 1,730 | 166; 108; 287 |
| A connection for calls rests 0.5 ms after each write | 1,872; 1,791; 1,825 | 1,311; 94; 442 |
| Every request is forwarded to its objects' node, with no offer | 1,721; 1,743; 1,672 | 442; 113; 696 |

Backlogs spilled from one setting into the next, and some buyers gave up after 3 s, so the tails settle nothing. Only the last row saves CPU in each run, by 2 to 7%, mostly in handlers.
It is an upper bound: without the offer, a request that is sent to a silent node is lost.

## Leads

| Lead | Evidence | What it needs |
| --- | --- | --- |
| Even out nodes that are nearly full | In each run above one node was 96 to 99% busy, and the idlest 83 to 89% | Groups don't move to a node that is over 85%. Handlers could go instead, since they hold nothing |
| Objects ahead of handlers | The tail was lower than the first row's in each run | Whole climbs, and `neighbours`, since an object that loops would weigh more against other tenants' handlers |

## Calls and services on a busy host

Cells are operations a second on three nodes of 2 cores: the median and range of three runs, on a machine whose host was taking CPU away. Stock workerd ran its cluster mode, or one plain process for service bindings.
Three rows show fb0c979 slower than 0.3.0. [On an idle host](earlier-figures.md#calls-and-services), 47a2a1a has the higher median in each.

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
