# The baseline for speed work

Commit `4ee663d`, tagged `baseline`, is the first version that served the on-sale and lost a node without losing a write. Later
speed work is measured against it with `cargo xtask bench on-sale --baseline PATH`.

Its first figures, as medians of three runs on a quiet machine, with three nodes on six cores and MinIO on four:

| Measure | Baseline | workerd's cluster mode |
| --- | --- | --- |
| On-sale: saved writes/s with write p99 ≤ 100 ms | 388 (332–438) | 43 (41–49) |
| Writes/s over 1,000 objects | 5,955 | 1,289 |
| Writes/s to one object | 5,104 | 4,208 |
| Warm reads/s | 6,920 | 8,947 |

So the gain on the main job was there from the first version. It comes from two choices: one put for all of a node's
commits, and no store request to create an object. The baseline has no sandbox, and it has 64 groups, so later releases can't open
its buckets. It was never a release.
