# A store that is swapped

## The problem

Release 0.3.0 proved that a bucket was its own once, at a process's start. `If-None-Match` succeeds on any bucket that lacks the key, so whatever
answered at that address afterwards took writes, and they were confirmed. Model testers showed it in [two](bugs/empty-bucket-takes-writes.md)
[ways](bugs/old-process-joins-restored-bucket.md).

There are two harms. A process *believes* a wrong store: a put, a seal, a "not found", a listing. And a process *damages* a wrong store that
another cluster lives in. No check cures the second, since a process can be paused between any check and its request, and 0.3.0 makes none.

## How a change could break each invariant

This was thought through before the code was written. The right column is what came of it.

| Invariant | The danger | What is done |
| --- | --- | --- |
| The gate | The slot, or a pack or body that it names, is in the wrong store | The check is below the log, in the bucket, so it covers every put of every role |
| The fence | A sealer seals the wrong store, or reads a stray seal there, and then writes the estate in the right one. A writer is refused by the right store, and reads its own stray put back from the wrong one | Reads are checked too. Only a range of a file that a record names is exempt, when it is found |
| No stale output | A node with no lease misses `-sealed` in the wrong store. An old process becomes a peer of the restored cluster | "Not found" is checked. Marks are in the generation. A check only delays a confirmation |
| One process, at most once | A put that is in doubt is taken for one that failed | It is reported as an outage, whose outcome every caller takes as unknown |
| Only saved records count | A sweep lists one store and deletes in another. Two clusters use one name | Listings are checked, and a restored cluster has names of its own in every bucket |
| Absence is no evidence | A stray 404 for the anchor is taken for a swap | It stops nothing for good: the process waits, and goes on once the anchor is seen |

## Evidence that a put went to the right store

Nothing in S3's answer to a put names the bucket's contents. The testers' cases keep the server, its keys and its deployment, and swap a folder.

RIVALS

Not built:

| Way | Why not |
| --- | --- |
| `If-Match` on a ring of slots, so that a put succeeds only where the last one is | It is the one way to have the evidence in the put itself. It replaces the log's format, seals and trims, which 0.3.0 must read in a roll. It does nothing for packs, bodies or reads, and asks a second condition of every store |
| A listing that shows both the new key and the anchor | One answer, so no assumption about time. But a listing is priced as a put, may be late, and needs the two keys to be neighbours |
| Confirm at once, check later, and put the slots again if the store was wrong | The write is then only in its owner's memory, and a swap with a lost node loses it |
| One look for many puts | A node sends at most 200 puts a second, so few would share one. And the look must be on the put's connection |

**On one connection.** A balancer or a name that is pointed elsewhere leaves old connections on the old store, so both stores answer at once. With the
library's pool a put could take a new connection and its look an old one. So the client keeps its own small pool, and closes a connection that missed the anchor.

**Old copies.** A fixed anchor is in every snapshot of the disk. So a process puts a new one 5 s after it writes. An anchor that moved by the clock was
dropped before it was built: a fleet at rest must ask the store nothing for each node.

**Amazon.** Its own address can't lead to another bucket and back, so the way that costs nothing is sound there, and is used. Amazon is also where a second
round trip would cost most. It has been tried only against a store in memory.

## Generations

A restore draws a folder, and the bucket's `identity` names it. Release 0.3.0 can't open that `identity`, so it refuses to start there, and a 0.3.0 process that still runs
writes beside the folder. A first start draws none: its layout stays that of every existing bucket, and of every operator's scripts.

A process that misses its anchor waits, and doesn't end. If it ended, its supervisor would start it again, and it would found a new, empty cluster on the empty bucket.

## What still slips

- A wrong store that comes and goes between two looks of a process, which are at most 5 s apart, can take the put that is under way as it goes.
- A copy that has a process's anchor is that process's store. So a node that has not written since the copy was made confirms writes into it, and they are lost if the original comes back.
- A process that starts while the bucket is empty founds a new cluster there, with no tenants. It waits once the real bucket is back, and must be restarted. If no request fails at
  that swap, those that it has under way land among the real cluster's files. A generation at every first start would close that.
- A proxy that sends each request of one connection to either of two stores. That is two stores, and can't fence.
- A process of 0.3.0 confirms writes into whatever it finds.
