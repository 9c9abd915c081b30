# One fenced log for each node, and one for each coordinator term

## The problem

An owner that is paused for 20 s wakes up believing that it still owns its shards. Nothing that it checks before a write can
help, because the pause may fall between the check and the write. So the store has to refuse the write, and the only refusal
that every S3-compatible store offers is `If-None-Match: *`.

The second problem is cost. The starting measurements have workerd's cluster mode at 1.8–2.3 store requests a
write and 49 ms for one write when the store is 20 ms away, and MinIO at 2,900 small puts a second on 4 cores. The target of
25,000 writes a second would need about 17 such stores.

## Options

| Way to fence | Round trips a write | Batches across objects | Why not |
| --- | --- | --- | --- |
| Put the data, then read the object's leader record (workerd's cluster mode) | 2 | No | The store is its limit: 300 writes/s with p99 under 100 ms |
| Epoch in the file name, and ask the coordinator before confirming | 2 | Yes | Writes would stop with the coordinator |
| One log for each shard, fenced by the next owner's first slot | 1 | Within a shard | 83 writes/s on a node are spread over 400 shards, so nothing batches. A failover is 400 fences |
| **One log for each incarnation of a node, ended by a seal** | **1** | **Yes** | Chosen. Its price is that heirs share a dead node's files, so clean-up needs an account |

Only the last was built. The others lose on a count of requests, which needs no experiment.

## What we took from SlateDB

We read its manifest RFC (`slatedb/slatedb`, `rfcs/0001-manifest.md`, "Writer Protocol" and "Parallel Writes"). The idea is
theirs: numbered write-once files, and a fence that is an empty file in the next free position. We differ in three places.

- Their new writer continues the same log. Ours never does, since a dead node has many heirs. So a seal ends a log, and sealing
  elects nobody.
- With parallel puts they confirm each file as it lands, and so need as many fences in a row as there may be puts in flight.
  Our segments are differences from earlier ones, so a later one is useless without the earlier. Confirming only the contiguous
  prefix makes one seal enough, and the window need not be agreed with anyone.
- They keep clean-up away from the fence with a snapshot that expires by the clock. A paused sealer outlives any such time. We
  have each segment carry `saved_through`, and look again after sealing.

Amazon's `PutObject` reference says that a conditional put can get 409 while another request is working on the key, and should
be retried. So `Exists` does not prove that a file is there. The writer reads the slot back, and treats a 404 then as "send it
again".

## Checks

Before the code was written, a state-space model in Python, which is not kept here, explored 5,966 of the protocol's states and found it safe. It lost a write with each of five
shortcuts. Those shortcuts are in the real code behind the `flaws` feature, for the simulation to catch.

The model has one sealer. `racing_sealers_agree_on_an_end_that_covers_all_a_trimming_writer_confirmed` runs the real code with
two, against a writer that trims as fast as it may, on a store that loses one answer in ten and holds one request in twenty for
up to 0.9 s: 2,000 seeds.

## What changed as we built it

- **Sealing gives the same end for ever.** We meant to keep only the seal and the last segment, and never to derive the end
  twice. But a deposed leader can be in the middle of a seal when its successor cleans up. It would find a gap just below the
  last segment, and end the log there. Its result could not be recorded, yet it would already have folded a wrong tail. Keeping
  the segments from the last `saved_through` on costs a few small files and removes the case.
- **Slot 0 is never trimmed,** in any log. The coordinator needs that for its election, and one rule is simpler than two.
- **An unanswered put is hedged, not cancelled.** Cancelling after a timeout starves on a store that is merely slow. The same
  bytes go out beside it at 0.5, 1, 1.5 and 3.5 s. At first the waits doubled, which left out the one at 1 s. With one answer in twenty
  lost, `faults::store::puts_land_but_time_out` then once had a healthy node dismissed. Three losses in a row stall a log for 3.5 s, and 2 s is the limit.
  By arithmetic that is one slot in 8,000, and now one in 160,000. A slow store gets few extra puts from it, since the window limits a node's rate.
  Those times count from when the put [last moved](bugs/deadlines-counted-total-time.md), and a quick store gets [two more](bugs/flaky-store-deposes-healthy-node.md).

## Wrong guesses

- We meant to use `object_store`'s local store for the folder bucket. Its listing reads the folder, then looks at each file and
  skips those that have gone. A sealer paused between the two, with the writer trimming, would see no segment, and the second
  look would pass. The model missed this because its listing is atomic. The folder store is now our own, and lists what the
  folder held.
- For a damaged last segment, the first version took `saved_through` from the nearest sound segment below. With the log trimmed,
  that was slot 0, so the seal fell into slot 1 and the log seemed nearly empty: silent loss, from the path meant to report
  damage. Its unit test caught it on the first run. A damaged slot now counts as saying that everything below it is saved, which
  can only turn into an error.

## What it can't detect

If the store loses the very last segment of a dead node's log, nothing records that it existed, and the log seals one short.
That is the assumption that the store keeps what it acknowledged.
