# KV and R2 are one table, in 16 partitions, with a ledger of files

## The problem

A KV namespace must be able to outgrow one node, and still list in order. R2 must take any key, whatever the store allows, and
clean up after uploads that die. Reading workerd's bundled workers (their source is in the pinned binary) showed what the simple
designs cost. Its KV is one object, so "its throughput is one object's". Its R2 maps each key to a key in the store, and its header
lists eleven ways in which that can't be R2, among them: conditions on large puts aren't fenced, metadata is capped by S3's 2 KB, and
keys with `..` are refused.

Both services turned out to need the same thing: an ordered map from a key to a small head and a body of any size. So there is one
`table`, and R2 adds only conditions and multipart calls. D1's import and export files reuse it too.

## Partitions

| Option | A list of 1,000 | Growth | Why not |
| --- | --- | --- | --- |
| One object | 1 call | One node's disk and thread | Fails the requirement |
| Ranges that split | 1 or 2 calls | Unbounded | A split hands rows and their files from one object to another, across a failover. Keys that count upward all land on the last range |
| **A fixed number, by hash** | 16 calls at once, merged | 16 x 10 GiB of rows, and any amount of large bodies | Chosen |

Only the last was built. Its price is the list: 16 calls for a page. Asking every
partition for a whole page would read 16 times too much, so each is asked for 1.5 times its share plus 8, and again only if it runs
short. A property test puts all keys in one partition to exercise that. A partition that was only read stores nothing, so a quiet
namespace doesn't pay for being 16 objects.

16 is a guess between the cost of a list and the size of a restore, which is whole-file. Losing a node with 114 MiB of a
namespace took 3.2 s, and with 848 MiB 3.9 s (one run each, the first in a dev build, both on a local MinIO). At that slope 15 s is
reached at about 13 GiB on a node, and sooner on a real network. So a namespace near its limit will not fail over in time.

## Where a body goes

Up to 32 KiB lies in the row, and costs a share of one log put. A larger one costs a saved reservation, a put for each 4 MiB and
a saved claim. The peer draws the line at 64 KiB. We drew it lower because inline bytes must all be restored before a partition
serves; the line itself was not tuned.

We use plain puts of 4 MiB files, not the store's multipart API. That works on the folder bucket too, leaves no hidden parts for
a lifecycle rule to find, and makes completing a multipart upload one transaction on rows.

### Bodies of 100 KiB

These are our worst figure against the peer, a third of its rate, and we did not close the gap. With 64 clients a put took 221 ms
against the peer's 93, on few of our cores: it waits for the store three times.

| Option | Why not |
| --- | --- |
| Keep up to 128 KiB in the row | A bucket would be full at 1.6 million such objects, and restore them all at a failover |
| Write to the row, and move it to a file later | One trip, but the store does more work in all, so the steady rate is no better |
| Pack several bodies in one file | Likely the real answer. It needs shared files in the ledger, and a format that 0.1 can't read |
| Write the file while the reservation is being saved | A crash between them leaks the file |
| **Reserve ahead for a busy partition** | The only one built |

It gave 416 and 274 puts a second against 334 and 220 (two runs in turn, with a shared disk), so about a quarter more. On an idle
machine the ratio to the peer is still 0.30. The peer gained more from the idle disk than we did. We think that the log's puts, up
to 200 a second from each node, take most of what MinIO can do, and did not count them. Caching bodies of up to 1 MiB, which is safe
because files never change, gave repeated gets 1.2 times the rate.

## Cleaning up with no listing

Only saved records make files count, which rules out "list the folder and delete what nobody points at": an upload in progress looks the same as a dead one. So
a file is named by a saved row before its first byte is written. Three races shaped the rest.

- *A paused uploader* could claim files that a sweep had deleted. A sweep first saves that they are unclaimable.
- *The same uploader* can write files after the sweep. Reservations are swept a second time, a day later.
- *A slow reader* outlives any fixed grace period: 2 GB at 1 MB/s is over half an hour. A long grace would keep every replaced
  body for as long. Instead readers renew a hold every 10 s, which writes nothing unless the body has been released.

`Reserve` must not be repeatable, though it looks idempotent. A late first copy that arrived after the claim would put live files
back in the ledger, to be deleted.

A deleted namespace takes its ledgers with it. We first planned for the API to tell us of a deletion, but it could die between the
catalog's commit and that call. So a namespace enters a register before its first file, and the register watches the catalog.

## The read cache

The peer keeps an entry for the whole `cacheTtl`, 60 s by default. We promise about a second.

| Option | Why not |
| --- | --- |
| Owners push invalidations | An owner must track its readers, and a lost message needs a timer anyway |
| Serve stale, and refresh behind | A key read once a minute would always be a minute old |
| **Fresh for 1 s, reloaded ahead from 0.5 s** | Chosen. A hot key never waits, and costs its owner 2 reads a second from each node |

`cacheTtl` then only matters when the owner is silent, where it keeps reads working through a failover or a store outage.

## Reading your own write when requests are forwarded

The audit got an old value 7 s after a put that had entered at the same node. Two things met. Ingress had run the put and the get
on different nodes, and only the put's node dropped its copy. That alone is worth a second. But the get's node was cut off from the
key's owner, and so covered for it with a copy that was within `cacheTtl`. A node outside its tenant's region forwards nearly
everything, so the first half is easy to reproduce, and the test does.

| Option | Why not |
| --- | --- |
| Narrow the promise to "code that ran on the same node" | We did this first. A client can't know where its code ran |
| Never forward a function that has a KV binding | Every node would run nearly every function |
| No cache for forwarded requests | On 300 nodes, a function under 3,000 requests a second is always forwarded |
| Nodes pass on the age of a tenant's last write | One busy key empties the tenant's whole cache, and ages creep forward with each hop |
| **The request and its answer name the keys that were written** | Chosen (b52d196), and the only one built |

It adds no round trip, and a cut can't separate a request from its news. A binding's call can't be traced to its request, so the
answer names every key of the tenant that was written on that node meanwhile. Past 64 keys it names the namespace. A node's first
request to another says "anything", since the sender may have restarted; a property test with restarts holds that in place.
A write made after the answer's headers [is told separately](bugs/kv-write-after-headers.md).

## Deleting a bucket

Only an empty bucket may be deleted. At first the API listed it and then committed the deletion, so a put between the two was confirmed and lost. We documented that,
which was no fix. A lock on the partitions would need someone to lift it when the deleter dies.

So the call that finds a partition empty closes it *for one revision of the tenant*, and the deletion can commit only at that revision. A put that meets a closed partition
commits an empty transaction there. Only one of the two can win, and nobody waits for the other (80d567f). The mark is a row whose key is not UTF-8, so the schema is unchanged and no list shows it.
The price is that the first put after a deletion that stopped halfway needs a coordinator.
