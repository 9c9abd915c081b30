# Putting back a segment of a dead node's tail mended nothing

**Found by** a model reader of the manual. One page promised that a file which is put back heals the cluster, and another listed only `import` and `accept-loss` for such a segment, and for a shared slot.

**How it showed.** The segment's objects stayed barred, and the next sweep deleted the whole log. So a store that gave a wrong answer during one failover cost writes that it still had.

**Cause.** Only shards that are lost whole waited for their files. One with a few barred objects was adopted, and nothing looked at the log again. For shared logs, heirs read only the settler's copy.

**Fix.** The cause of each such loss names its log, and outlives moves. While a loss does, the sweep keeps that node's files and the packs that its estate names.
Each heir replays the log every 10 s, and writes an object that is whole again as one commit, unless it has been replaced or given up meanwhile.
An heir also reads again the shared slots that the settler found damaged.

| Option | Why not |
| --- | --- |
| Keep the whole shard waiting | Its sound objects must serve on |
| Adopt the mended pack under the heir's own | The heir may have merged its neighbours, and 0.4.0 has no such record |

**Cost.** Until the loss is mended or accepted, the dead node's files stay, with any deleted data in them.

**What is left.** An object of over 64 MiB, one whose shard has since left a second log bucket, and one whose heir may not read the dead node's jurisdictions still need an import.
So does a shard whose batches lay behind a damaged last slot, once living scribes have dropped them.

**Tests.** `returned::*` in `crates/storage`, and `a_shared_slot_that_is_put_back_mends_its_shard`. `a_segment_that_is_put_back_mends_a_large_object` is expected to fail.
