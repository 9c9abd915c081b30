# Where the services were quick, and where slow

These are the figures of 0.2.0 (dbe9773), for the designs in [kv-and-r2-tables.md](kv-and-r2-tables.md), [queues-and-crons.md](queues-and-crons.md) and
[d1-in-the-sandbox.md](d1-in-the-sandbox.md).

## Speed

```sh
cargo xtask bench services --only kv --seconds 2    # also r2, d1, cache; and queue, with --seconds 4
```

Three nodes of 2 cores and MinIO on 4, beside workerd's cluster mode on the same cores, in turn, flat out, on an otherwise idle
machine (32 AMD EPYC threads). Every answer is checked, every write is read back, and every message is found by its id. Figures are
operations a second: the median and range of three runs, or one run for D1 and the cache. A request does one operation unless its
row says 16.

| Operation | Leasehold | workerd | Ratio |
| --- | --- | --- | --- |
| A request with no operation | 20,800 (19,100–31,800) | 60,800 (59,600–71,000) | 0.34 |
| KV put, 100 B | 9,180 (5,500–9,580) | 2,990 (2,890–3,130) | 3.1 |
| KV put, 100 B, 16 | 12,000 (10,600–13,300) | 2,910 (2,810–3,230) | 4.1 |
| KV first get, 100 B | 13,000 (12,500–14,600) | 7,340 (5,780–7,580) | 1.8 |
| KV first get, 100 B, 16 | 18,100 (16,500–20,800) | 11,200 (9,340–11,600) | 1.6 |
| KV cached get, 100 B | 19,100 (17,800–22,500) | 26,500 (25,700–27,400) | 0.72 |
| KV cached get, 100 B, 16 | 42,200 (42,000–43,500) | 31,300 (27,100–34,300) | 1.3 |
| KV list of 100 | 2,840 (2,360–2,850) | 2,580 (2,470–3,140) | 1.1 |
| KV delete | 9,030 (7,010–9,280) | 3,000 (2,930–3,330) | 3.0 |
| KV put, 1 MiB | 257 (252–313) | 269 (263–356) | 0.96 |
| KV first get, 1 MiB | 840 (797–858) | 463 (430–566) | 1.8 |
| KV cached get, 1 MiB | 1,400 (1,380–1,500) | 764 (715–767) | 1.8 |
| R2 put, 1 KiB | 4,810 (4,140–4,900) | 1,100 (905–1,350) | 4.4 |
| R2 put, 1 KiB, 16 | 7,580 (7,260–9,430) | 1,180 (861–1,330) | 6.4 |
| R2 get, 1 KiB | 11,100 (8,320–11,800) | 6,120 (5,600–6,570) | 1.8 |
| R2 get, 1 KiB, 16 | 17,000 (13,200–17,500) | 5,760 (5,660–6,900) | 2.9 |
| R2 head | 12,400 (9,180–14,300) | 9,660 (8,850–9,840) | 1.3 |
| R2 list of 100 | 1,420 (1,310–1,610) | 477 (447–498) | 3.0 |
| R2 delete | 6,700 (6,420–6,800) | 2,130 (2,090–2,160) | 3.1 |
| R2 put, 100 KiB | 449 (384–533) | 1,480 (952–1,530) | 0.30 |
| R2 first get, 100 KiB | 2,640 (2,170–2,680) | 4,740 (2,790–5,110) | 0.56 |
| R2 repeated get, 100 KiB | 5,410 (4,590–5,640) | 4,760 (2,860–5,710) | 1.1 |
| R2 put, 8 MiB | 67 (66–69) | 70 (60–88) | 0.97 |
| R2 first get, 8 MiB | 140 (130–142) | 129 (110–175) | 1.1 |
| R2 repeated get, 8 MiB | 145 (134–148) | 127 (112–179) | 1.1 |
| Queue end to end, 100 B, `send` | 7,410 (7,070–7,410) | 3,360 (3,250–3,640) | 2.2 |
| Queue end to end, 100 B, `sendBatch` of 100 | 83,300 (78,600–99,700) | 37,500 (29,200–43,500) | 2.2 |
| Queue end to end, 50 KB | 1,320 (1,250–1,460) | 770 (656–803) | 1.7 |
| D1 insert, 100 B | 1,800 | 1,890 | 0.95 |
| D1 insert, 100 KB | 599 | 539 | 1.1 |
| D1 select, 100 B | 2,870 | 3,180 | 0.90 |
| D1 select, 100 rows | 1,900 | 2,100 | 0.90 |
| D1 select, 100 KB | 1,190 | 1,200 | 0.99 |
| Cache put, 1 KiB | 6,370 | 7,840 | 0.81 |
| Cache put, 1 MiB | 1,100 | 684 | 1.6 |
| Cache match, 1 KiB; 1 MiB | 9,200; 910 | Every match missed; we don't know why | |

The queue's consumer saves one row in an object for each batch, on both systems.

Where Leasehold is slower, or short of its aim:

- **Cached KV reads** take 297 µs of CPU against 218. The gap is the request's way through the node, which with no operation costs
  180 µs against 95. With 16 reads to a request, Leasehold is ahead.
- **One queue takes 10,000 messages a second only with `sendBatch`.** A message sent alone costs 523 µs of CPU with its request,
  so 10,000 would need 5.2 of the 6 cores.
- **An R2 put over 32 KiB** makes two trips to the store in a row, for its file and then its key, and a third if its partition has
  been quiet. workerd makes one. The log's puts also compete with the files' for the store.
- **A first R2 get** asks the key's owner before it asks the store.

## Size

```sh
cargo xtask bench services --no-peer --only large-queue
cargo xtask bench services --no-peer --only large-kv --seconds 35 --rounds 1
```

The same rig, on a machine that other work shared. The first table is the largest node's own memory, as the median and range of
three runs, with messages of 400 B and the store on tmpfs.

| Backlog | MiB at most, while it is sent flat out | MiB 35 s later |
| --- | --- | --- |
| 1,000 | 6 | 7 |
| 1,000,000 | 115 (106–126) | 21 (20–23) |
| 3,000,000 | 126 (122–128) | 29 (28–29) |

The peak is the log's buffers, which follow the rate of writes. A waiting message takes no memory, but an open queue or partition
keeps a hash for each 4 KiB of its file.

In one run, a KV namespace with 2.1 GiB of 30 KB values had 848 MiB on the fullest of three nodes. After that node was destroyed,
all 16 partitions answered in 3.9 s, and every value was intact. Nothing larger was measured.
