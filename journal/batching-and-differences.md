# What a segment holds, and when it is sent

All runs: `crates/storage/examples/measure`, release build, 9 s of Poisson arrivals. Half the writes hold a seat in one of eight
seat maps and half create a cart, on pages recorded from real SQLite. The store is in memory and takes 20–40 ms a request, evenly
spread. Rivals ran at the same time, three times, and each cell is the range. The machine was badly overloaded (load average
80–210 on 32 cores), so bytes and requests are solid and times are only good for comparing within a table.

## Differences against plain compression

The rivals are in commit 97c0990, as the features `whole-pages` and `zstd-frames` (level 1). 4c2ff58 removed them.

| Bytes a write | Logged at 83/s | at 2,000/s | at 10,000/s | Packed at 10,000/s | CPU µs at 10,000/s, run by run |
| --- | --- | --- | --- | --- | --- |
| Whole pages, LZ4 | 1,408–1,432 | 1,305–1,308 | 1,458–1,461 | 1,103–1,521 | 66, 81, 92 |
| Whole pages, zstd | 911–919 | 842–861 | 859–873 | 917–968 | 69, 100, 101 |
| **Differences, LZ4** | 552–574 | 379–388 | 217–226 | 432–627 | 44, 61, 66 |
| Differences, zstd | 489–521 | 294–300 | 166–171 | 402–482 | 51, 67, 71 |

The CPU column is sorted, and includes the load generator, whose sleeps and wake-ups head the profile.

I expected compression across a batch to catch up with differences, since a hot page repeats. It doesn't: eight seat maps have
about 170 pages, and a batch rarely holds one twice. Differences also cost *less* CPU, because comparing two pages is cheaper
than compressing one. zstd saves a further 10–25% of bytes that are already small, for about a tenth more CPU. Stores charge by
the request, and CPU is what the on-sale runs out of, so LZ4 stays.

## Puts in flight, and when a batch closes

These are settings of the same code: `--window`, `--puts-per-second`, `--put-burst`.

| Window, budget a second (burst) | 83/s: p99 ms | Requests a write | 2,000/s: p50 ms | p99 ms | Requests a write |
| --- | --- | --- | --- | --- | --- |
| 1, none: classic group commit | 73–80 | 0.39 | 49–50 | 77–79 | 0.016 |
| 4, none | 54–61 | 0.89 | 41 | 65–67 | 0.060 |
| 4, 200 (100): my first guess | 57–59 | 0.88 | 40–41 | 65–69 | 0.061 |
| 16, none | 44–46 | 0.99 | 38 | 52–55 | 0.22 |
| **16, 200 (100)** | 44–47 | 0.98 | 36–37 | 46–51 | 0.11 |
| 16, 200 (8) | 44–49 | 0.98 | 36–37 | 46–51 | 0.10 |
| 16, 100 (8) | 47–53 | 0.97 | 37–38 | 50–54 | 0.051 |
| 16, 50 (8) | 60–63 | 0.62 | 42–44 | 60–62 | 0.026 |

At 10,000/s the overload swamped the differences (p99 from 64 to 657 ms with no pattern), so those runs decide nothing.

The surprise is that the budget *lowers* latency. When the window closes batches, a freed slot goes at once to whatever has
arrived, so puts leave in bunches and then nothing leaves for a round trip. A budget spaces them evenly: 16 with a budget beats 16
without, on half the requests, and 100 a second beats a window of 4 on fewer. So the window should be wide enough never to bind,
and the budget is the one setting that trades cost for latency.

The default is 200 a second. Going to 100 halves the bill of a busy node for about 4 ms of p99, and at the target of 83 writes/s a
node neither saves anything; 50 saves a third there, for 15 ms. The burst is large so that a short run of sequential writes on a
fast store is not paced. A long one is: a single client that awaits each write gets 200 a second at most.
That binds only if a whole write takes under 5 ms, and one on MinIO takes more. Sending at once whenever no put is in flight would
lift the cap, but the budget would then no longer bound the bill. On a real cluster, 400 a second cost more CPU and showed no gain
(on-sale-profile.md).

## Tried and dropped

Every saved slot wakes every waiting gate, about seven times a write at this latency. Waking only that slot's waiters gave 69–83 µs
a write against 79–81. That is within the noise, so the simpler code stays. It was never committed.
