# Serving a large object while its pages arrive

## The problem

An object was restored whole before its first call, through 4 reads of 1 MiB at a time. With 1 GB, a client waited 14–20 s after a
deploy or a drain, and 17–23 s after a kill. An object may have 10 GiB. The targets were 1 s for a planned move, and for a kill 6 s
with 1 GB and 15 s with 10 GiB. The method is in [the manual](earlier-figures.md#large-objects).

## The roofline

A whole restore can't meet them: 10 GiB takes 8.6 s on a link of 10 Gbit/s that does nothing else. A first call needs only a few
pages: the schema, and one path down each tree that it uses. Each costs at least a get of 20 ms. So the floor is a small object's
stall, which for a kill is the 3.2 s of the lease and the settling, plus about 0.1 s. Nothing else on that path grows with an
object: the log's tail is at most 96 MiB, an index has one entry for each object in a pack, and merges run behind.

## Results

| | Before | Pages on demand (`c555d6a`) | With the new hand-over too (`6a89d48`) |
| --- | --- | --- | --- |
| 1 GB, deploy | 14.2, 16.4, 19.1 s | 0.48 s | 0.16, 0.17, 0.17 s |
| 1 GB, drain | 14.3, 16.5, 20.2 s | 1.1 s | 0.34, 0.35, 0.38 s |
| 1 GB, kill | 17.3, 19.8, 22.6 s | 6.0 s, as the disk filled | 3.8, 4.0, 3.8 s |
| 4 GB: deploy, drain, kill | | | 0.17, 0.41, 3.4 s |
| 10.7 GB: deploy, drain, kill | | 1.1, 1.9, 3.4 s | Not run |
| A queue of 1.65 GB: drain, kill | 10.2, 13.4 s | 0.79, 3.7 s | |
| The longest `send()` as a backlog of 400,000 empties | 2.7 s | Under 0.8 s | |

The machine's load was between 2 and 95. In the middle column small objects waited as long for a drain as the large one, 1.0 and
1.8 s. The old owner then still removed the file before it let go, which is the likely cause; the new hand-over doesn't.
A whole restore reads 12% more than the file's size.

## Choices

**No copy ahead.** With 1 GB and with 4 GB, a drain stalls the large object no longer than its small neighbours. A copy ahead would
save only that 0.1 s, and the slower reads of the first seconds. It would need the heir to be known early, and the copy to follow
the writes. It was not built.

**Searching for a page, and no index of pages.** An index would make each page one round trip, but only in packs written from now on,
and 0.2.1 couldn't read them during an upgrade. Frames are in page order, so the reader interpolates, and halves when that misses.
An opening and one page take at most 9 round trips in the test that spreads pages unevenly. The catch is finding where a frame
starts, since a tenant's data can hold a valid frame. A real frame's length is bounded, so the reader looks that far on each side
and believes only a frame that has no rival.

**Undoing the checksum.** A commit carries the checksum of the whole object, which needs the sum of the written file's pages. That
sum isn't stored, and is hashed into the checksum. But XXH3 of eight bytes is a bijection of its seed, so the sum can be computed
back. Commits made in mid-restore are therefore ordinary ones, and a test has 0.2.1 restore them. A new kind of checksum would have
barred old nodes from such objects.

The price is one equation, so only one file can be left to arrive. Ten facets of 100 MB took 7.8 and 8.0 s to fail over. With 16
reads that go on while pages are written they took 5.3 and 5.7 s, on a quieter machine, so not all of that gain is the change's.
Storing each file's sum would lift the limit, and needs a new format.

**The library asks, and doesn't guess.** Taking a page of zeros for a missing one needs no state, but a read can overlap the node's
write and see half of it. So the library asks about any file of 32 MiB or more, and remembers the answers. It also asks before it
overwrites or cuts a page, so the node never has to take back a write that is on its way.

**Any failure makes the next opening whole.** Otherwise a damaged object would serve for a few seconds, be reset, and do so again,
and its callers would never hear the cause.

## An emptied queue

It stalled with no fault at all, with the node busy throughout. `incremental_vacuum` looks for each page that it drops in the list of
free pages, and a turn dropped up to 65,536. A nearly empty database is now rebuilt with `VACUUM`, which costs what is left, and
any other gives back fewer pages the longer that list is.

## A wrong guess

The model test fetched every page before it wrote it, and passed 250 seeds. The real library doesn't ask for pages past the file's
end, and on a cluster every append was refused: the last, partial chunk counted those pages as missing. The model now asks only
for what the library asks for.

## A wait that held a move (503ca59)

A wait for a page outlasted any outage, on the reasoning that a commit does too. But a pack may lie in another bucket than the node's log. With only that one down, a queue or
a partition stayed blocked in its read, could not see that it was wanted back, and held up the release of every shard that was leaving with it. A wait now ends 5 s after the
object is asked back. A shorter time would end a Durable Object's process for a store that is only slow. This was found by reading.
