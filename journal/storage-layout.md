# What a node keeps in the bucket

## The problem

We first thought of per-shard files for cold data, with packs for recent changes. Two numbers rule per-shard files out.
Three nodes own 43,000 shards each, and one tenant's carts land in every shard of its group within seconds. So anything done
"for each shard that changed" is thousands of requests every fold, and again at every failover.

## Options

Only the last was built; the others were dropped on paper.

| Layout | Why not |
| --- | --- |
| A manifest and snapshot for each shard | The request count above |
| A complete index entry for each object, pointing into packs of pure data | Large objects are never rewritten needlessly. But folding a dead node's tail must first load its whole index, and the number of packs needs a second merge policy beside the per-object one |
| **One merge tree a node, whose values are patches, with a set of shards on each pack** | Chosen. Its price: a large cold object is copied whenever its pack is merged, a logarithmic number of times |

What made it small is that patches compose associatively. Folding, merging and restoring are one function (`Merge`) over
different chains, and settling a dead node runs the live node's state machine (`Holdings`) without reading any index. A move
passes pointers and copies nothing; the heir copies its part out later, so that the shared pack can go.

Cutting every patch at 4 KiB page boundaries turned a general interval map into a sorted map of small values. That is also what
lets a merge stream: it needs one frame from each input at a time.

## Decisions within it

**Large commits.** I first meant them to bypass the log as packs of their own. But their pages come unsorted, so 1 GB would be
hundreds of layers. Instead pieces are ordinary steps marked *unfinished*, and one rule, "a step that doesn't continue drops the
unfinished ones before it", serves the table in memory, merges and restores.

**The checksum keeps a hash for each page of an open object.** A rolling checksum alone needs the old content to truncate a file,
and has to trust the caller's "old page". With the hashes, a difference made against the wrong page is refused at commit, and not
found weeks later at restore.

**A released shard stays in its old owner's checkpoints** until the map shows it gone. Dropping it at release loses its writes if
the owner dies before the coordinator hears (the flaw `release-forgets`).

**Only the leader deletes packs.** Nodes report what they pin in their checkpoints. A pin is simply a live `Arc` of the file's id,
so a restore in progress or an estate on its way needs no bookkeeping of its own.

**Each segment lists the objects of the one before,** at about 12 bytes an object. Without that, one bad segment in a dead node's
tail would have to bar all that node's objects.

## What went wrong

- **The sweep could starve.** To find a live node's checkpoint it walked to the end of the log, one read at a time. Often the node
  had trimmed that slot by then, and one such node ended the whole round. With 300 nodes no round would have finished. The model
  test found it as one run in a few thousand that deleted nothing, which I nearly took for a weak assertion. It now takes two
  round trips and retries that node alone.
- **The model test was blind at first.** It missed `early-reply`, because all its nodes ran without leases, where the proof put
  covers the commit anyway. It missed `no-lease-check`, because its clients always got stuck writing to the old owner and so
  never read from it. It still misses `output-after-release` and doesn't try `earlier-put`; direct tests cover those two rules.
- **Its seeds don't replay exactly.** `tokio::sync::watch` picks among eight wait lists at random.
- **Unbounded names** could have made an index block too large to read, barring other tenants' shards. Found on rereading.

## The last segment

If a log's last segment vanishes before the seal, the log just looks shorter. I had filed that as a loss of a few commits. But an
idle node is trimmed down to slot 0 and the one segment that points to its checkpoint, and stays so for days. Losing that file sent
all its shards back to their old source, with no error.

| Option | Covers | Leaves |
| --- | --- | --- |
| Renewals carry the saved slot, and the leader compares it with the seal | All but the last 0.5 s | Renewals aren't logged, so a new leader knows nothing: a restart of the whole cluster, the longest exposure, stays open. It only detects |
| List `state/` for a checkpoint past the seal | All but the last 4 s | A listing and several reads in every failover. It only detects |
| **A second empty segment before the trim** | All but the last 4 s, and nothing is lost | Chosen, and the only one built. One put a fold at most |

A busy node's last segment has no witness under any of them, short of a second round trip for every write.

## Forgetting a namespace

`forget` lived in memory, so a restart brought a deleted class's data back for good. Saving it in manifests would change a stored
format and grow without bound. Comparing everything with the catalog is unsafe: a caller may know a namespace that the owner hasn't
heard of yet, and forgetting that loses writes. But *inherited* objects are older than the assignment that brought them, and a node's
catalog is never older than its map. So for those, absence is proof, and it needs no message.

The merge policy ignored waste under half of a pack, so a small deleted class stayed even without a restart. Packs that hold any of
one are now rewritten, at 4 MiB/s on average, lest a tenant that deletes often keeps a large pack being copied.

## The soak's disk

The first 30-minute soak failed because a node's folder grew from 6 to 15 to 20 MB. We suspected folders of crashed processes. A run
with the folder watched showed none: after two minutes, 3.1 of 4.4 MB were the live databases of the registers, which keep every write.
The test normalised the bucket by writes, but not the disk. It now counts all bytes but those of databases written in the last two minutes.

The next 30-minute run (`6c2e60b`, 76 faults, 1.56 million checked calls) had no wrong answer, and 372 kB of such bytes in each third.
It failed all the same: from minute 21 other work took the machine to a load average of about 150, and objects stalled for up to 214 s.
Before that, the first node had grown to 320 MB at 100 requests a second. It had 121 threads, and its heap held tens of thousands of
copies of metric names, which a blocking task renders each second. We took that for a heap in each of tokio's blocking threads,
kept alive by work in rotation, and they now end after 200 ms idle. No soak was run between that change and this entry.

## Figures of the first version (fe5d7e8)

Storage alone, on the pages that SQLite writes in an on-sale, with 20–40 ms added to each store request. Three runs each, on a
32-core AMD EPYC that was overloaded by other work (load average 80–110), so the times are upper bounds.

    cargo run --release -p leasehold-storage --example measure -- --latency-ms 20 --rate 2000

| Writes a second | Commit to saved, p50 | p99 | Requests a write | Bytes logged a write |
| --- | --- | --- | --- | --- |
| 83 | 33–34 ms | 42–46 ms | 1.0 | 550–570 |
| 2,000 | 36–38 ms | 46–60 ms | 0.11 | 380–390 |
| 10,000 | 38–45 ms | 55–135 ms | 0.02 | 220–230 |

With `--restore 6000 --bucket s3://…` on MinIO, settling the dead node took 0.5–0.9 s. An heir then restored 6,000 small objects
to disk in 1.3–1.7 s, with 40–45 requests. A cold object with a name and an alarm takes 437 bytes of memory
(`cargo test -p leasehold-storage --test memory -- --nocapture`).

## Reading

I first fixed the layout, and read these afterwards, to check it.

| Source | What I took, or left |
| --- | --- |
| Ongaro et al., "Fast Crash Recovery in RAMCloud" (abstract only); RAMCloud's `BackupMasterRecovery::buildRecoverySegments` | Each segment is read once and bucketed by partition, so no heir reads the whole log. Settling does the same. RAMCloud spreads that work over hundreds of machines; our tail is seconds long, so one does it |
| RAMCloud, `src/LogDigest.h` | The head segment lists the whole log, so recovery can tell loss from absence. Our numbered slots do that, and share its weak point: it all rests on finding the true head. A vanished last segment is the one loss that we can't see (see above) |
| superfly/ltx, `README.md` | Checksums of the database before and after each file, and files that compact into one of the same kind. Left: whole pages (see batching-and-differences.md) |
| Litestream, `compaction_level.go` | Levels by time, with snapshots as a level of their own. Left: it works database by database, which for us is a request an object. We merge by size, and a snapshot is just a patch on nothing |
| Neon, `docs/rfcs/025-generation-numbers.md` (through "Deletion") | Names that no two writers share make a zombie's puts harmless, and deletion is the dangerous part: publish the index, validate with the control plane, then delete. The sweep reads in that order. Left: Neon lets an heir start from an older index and redo the work from its log service. We have no such service, so we seal first |
