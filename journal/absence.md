# Absence is never evidence

## The problem

Release 0.2.1 took "listed nothing" and "not found" for "never written", and the sweep then made that true. On a mock store:

| The store | What happened |
| --- | --- |
| Answers one listing with a gateway's HTML page, or lists new keys 10 s late | The sealer saw only slot 0, sealed the trimmed slot 1, and every object came back empty, with no error |
| Answers reads with 404 for 300 ms | The settler recorded the node's shards as lost, and the sweep deleted their packs |
| Holds segments in a newer format, or a damaged checkpoint | The same |
| Loses its last acknowledged put | The log looked one slot shorter, and a confirmed write was gone |
| Stops honouring `If-None-Match` | A paused owner overwrote its seal and confirmed a write that no heir had |

## Finding the end of a trimmed log

The hard part is that a trim makes slots free again, so even a conditional put that succeeds doesn't show the end.

| Option | Why not |
| --- | --- |
| Refuse listings that don't parse, and list twice | A late index gives a well-formed, wrong answer both times |
| A file that says how far the log is trimmed | It is overwritten, so a put that lands late winds it back |
| Trim only below a length that the leader has saved | Sound for nodes, but the leader's own log has nobody to save its length, and logs would grow while there is no leader |
| **Leave signposts** | Chosen |

Only the last was built; the others fail by argument. A trim below F keeps the powers of two and the binary prefixes of F. From any
slot below F, one of the next multiples of 1, 2, 4, … is then kept. The sealer *claims* each of those with a seal. A claim either
shows a segment, or lands, and the writer can never pass a seal, so it can never trim the signpost below it. That argument uses
conditional puts alone. Reads of the same slots would not do: one may be answered before its slot is written and the next after
its slot is trimmed.

It costs a put for each signpost that a trim leaves, and a killed node leaves a few more seals. Logs that 0.2.1 trimmed have no
signposts and must still be listed. A mark, written before the first trim, tells the two apart. Missing that mark only adds a listing.

Wrong guesses:

- **Signposts could stay as they were.** A test of deleted objects failed: a segment kept as a signpost held their data for the
  node's whole life. So a signpost is overwritten with its header and seven bytes. Nothing leads to its old content by then.
- **A standby could ask for every signpost at each look.** A cluster at rest went to 127 store requests a second, where the limit
  is 50. It now reads the next two slots, and looks farther only when it is behind or the log stands still.
- **Clean-up could trim a sealed log to what its last segment says.** That segment may lie past the seal, and the seal then
  stood where a signpost should. The racing sealers' test found ends of 9 and 16 on its second seed.

## When a file is lost

A segment below the seal is missing only once the store takes a seal in its place. The same proof for a checkpoint or a pack was
rejected: on a store that replicates late, the placeholder could win over the real file. A reader of a pack records nothing, so its
error passes with the lie. A settler does record, so it must find the same damage twice, or 60 times over 30 s when every shard is
at stake, which delays nothing that could be served. Even then the sweep deletes nothing at all until an operator accepts the loss.
Keeping only the dead node's files would not do, since the lost checkpoint may have named anybody's packs.

We were wrong that a reader's error was harmless because it passes. In an audit where one read in five got a 404, a single one failed
260 calls as "damaged", which nobody retries. The simulation had excused damage during any such lie. A node now asks 20 times, 0.1 s apart,
and the excuse covers only a store that hides every file. Waiters for a block read it in turn, so the verdict is remembered for 5 s, or each
would add its own wait. Calling a missing file "unavailable" was rejected: callers would retry a real loss for ever. The archive doesn't
wait, since it meets swept files routinely and must hurry on to newer roots.

Two things still undid the settler's care. A deposed node that survived erased its own log as soon as the map dropped it. It now leaves segments to
the sweep, and deletes its seals after them; only a node that held no shard erases at once. And heirs adopted the loss, so a file that
was put back changed nothing. Such shards now stay pending, and each attempt replays the log again. Sealing again to find the end would
be wrong: a missing segment has a seal in its place by then, and the log would look whole and shorter. So the settler saves the end.

## A lost last put

Nothing inside a log can show that its tail is gone. Each renewal carries how far the node's log holds records, and the leader's
entries carry that on, 64 nodes to an entry. Empty segments at the end are left out, so that losing one still costs nothing. What
was confirmed after the last renewal, half a second at most, can still vanish unseen. Closing that gap would put a second
machine on every write's path.

The leader's own log has the same weakness, and [a record outside it](bugs/lost-control-files.md) for the same reason.

## A store that ignores conditions

A sealer writes `-sealed` before its first seal, and reads a slot before it claims it. A node with no lease reads that mark after
its put is answered, and before it confirms. If the mark still says what the node put there, the put came before any sealer's read. That adds a round trip
to writes only while a node has no lease. It hides the older broken variants of the fence from the simulation, so those switch it off,
and so does a second run of the sound seeds, which would otherwise pass with the first fence broken.
A deposed leader has no such second look.

A store that ignores the condition and also denies a file, at the same moment, defeats both fences. A model tester showed two ways on the tests' store, and that neither lie does it alone.
We were wrong that nothing could be done, since such a store can't invent a file's content. There are two cures:

| The store denies | What happens | A cure, and its cost |
| --- | --- | --- |
| `-sealed`, to a writer with no lease | It confirms a write over the seal | The writer first creates that file as "open", and confirms only on reading that. A sealer's put already replaces it. One put for each log |
| The last segment, to the sealer | A seal replaces it, and writes confirmed since the last renewal vanish with no error | The writer puts its log's end in a file that is always there, before it confirms. A second put for each segment, on every write's path |

At first neither was built, and the promises assumed the case away. [The first is now built](bugs/two-lies-pass-both-fences.md). The second is not, since a put that lands late would wind that file back, and it doubles a node's puts.
Instead the sealer tests the condition, and wants far more evidence of a store that fails. That leaves a store that ignores the condition only on the slot that it denies.

## Jurisdictions

The leader hands the folding of a log that holds a jurisdiction's objects to a node there, and sweeps such nodes by the checkpoint
that they report. If the jurisdiction's last node dies with other objects in its log, two promises conflict. At first those objects'
failover won, and the leader read the log. Now the log waits: an object may be refused with a retryable error, but data that has left its
jurisdiction can't be called back. To make that rare, a jurisdiction's last node hands its other objects over while it can. When all its nodes
die at once, whatever they held waits for one.

It is the node's declared jurisdictions that count, once they have had an object, and not the shards that it held. Shared logs have its neighbours'
commits, and its own has those of a released shard until the next checkpoint is named.

Heirs used to read whole 128 KiB blocks of a pack, with a neighbouring jurisdiction's bytes in them. Jurisdictions' shards sort last, so
each is one stretch of a pack, and a reader now cuts its blocks at that stretch's edge. Padding the pack would have cost up to 256 KiB a
fold and done nothing for old packs. An index block that 0.2.1 wrote may still hold both sides' ids and names, until its pack is merged.

The same can't be done for the log. Each way was weighed, and only the first was built:

| Option | Its cost |
| --- | --- |
| The log waits for a node in the jurisdiction | Ordinary objects on those nodes stop with the region, and any tenant can bring that about by making one object there |
| Such nodes hold no ordinary objects | A tenant at home in that region would have nowhere to live |
| Read only a segment's ordinary records | A segment is one compressed frame under one checksum, and a sealer reads it whole. The leader would also have to settle half a node |
| A log for each jurisdiction | Right, but a node would be several incarnations, each with its lease, gate and fold |
