# A backup follows saved records, and restores as a cluster with no past

## The problem

A node trims its log every 4 s and the leader sweeps merged packs, so a listing of a live bucket is out of date before a tool has
copied it. We listed a 0.2.1 cluster under an on-sale, and copied its nodes' logs 25 s later. Each log had only slot 0, which is
never trimmed. That is also what a node that has adopted nothing looks like, and `verify` said "Sound: 0 objects" of a cluster with
hundreds. Even a perfect copy names the original's nodes and log buckets.

## Options

Only the last was built (83b3b68, 0f51afc). The others were ruled out by reasoning, not by measurement.

| Option | Why not |
| --- | --- |
| Hold trims and sweeps while a tool copies | A backup that dies or is slow makes the cluster grow, the backup needs to write, and 0.2.1 would not obey |
| Copy logs and control files as they are, and map each log bucket's address to a new one | The restored cluster starts by expiring and sealing nodes that are alive elsewhere, and one missed address reaches production |
| Write each object as a SQLite file | The most portable, but a request for each object, and a restore that goes through owners. `export --backup` gives this from any backup |
| **Copy packs as they are, fold each log's tail into one more, and write an estate** | Chosen |

An estate is what a dead node leaves, so a backup is the cluster as if every node had been settled. A restore adds a first term in
which every shard is vacant and has a source. No recovery code is special to it, and no record names another bucket.

Keys never get a second content, so "incremental" is only "skip a key that the backup before has".

## Racing the cluster

Files vanish while they are read: slots after 4 s, packs at the next sweep, bodies a minute after their key is overwritten. One rule
covers all three. A shard with any problem is read again from the newest roots, keeping what was copied, and only a problem that
repeats itself is damage, since a file that current records lead to is never deleted. `verify` and `export` share the rule, so the
advice to "run it again before you act" is gone. New packs are copied first, as they die first.

The catalog is read last. Read first, it could name a namespace that was deleted during the run, which would be restored empty.
The first version let overlapping reads store their catalogs in any order, so an older one could make a new namespace look deleted
and have its bodies skipped. Rereading the code found that, not a test (6f59a69).

A backup is not one moment. Segments carry no time and no causal order between nodes, and reading all ends twice never agrees under
load. A restored cart may therefore show a hold that its seat map lacks. The window is as long as the run's reading of logs.

## Pruning and reverting

Deleting old backups races with a run that shares their files. Runs are fenced as logs are: a run fills the empty slots of those
before it, so a paused one can't finish. A backup goes only if a kept one [descends from it](bugs/started-copy-prunes-backups.md).

Reverting KV or R2 by replacing the 16 partitions would have been a few lines, and wrong: the old rows point at body files whose
deletion may be under way, and the newer bodies would leak. Each key is uploaded afresh with its stored head instead.

## What we measured

Three backups to a folder, 8 s apart, of a two-node 0.2.1 cluster on a folder in memory, at 150 on-sale requests a second. One run, an
unoptimised build, at a load average of over 100. Nothing large was measured.

| Backup | Objects | Copied | Of | Seconds |
| --- | --- | --- | --- | --- |
| 1 | 412 | 0.4 MB | 0.4 MB | 0.08 |
| 2 | 511 | 0.4 MB | 0.5 MB | 0.30 |
| 3 | 615 | 0.5 MB | 0.5 MB | 0.26 |

So for a small, busy cluster sharing saves little: its packs are all merged again within seconds. It pays for cold packs and for
bodies. The drill's test checks that a 9 MiB body is not copied twice.

## A wrong guess

We expected the leader's record of each log's length to make every such copy fail. It does for a bucket that this release wrote, and
the test passed. The copy of a 0.2.1 bucket above was still "Sound: 0 objects", since that release records no lengths. A log that
has at most slot 0 is now compared with its node's checkpoints, any of which proves a longer log. A copy of a 0.2.1 bucket that
missed all of a node's checkpoints too, but not the coordinator's log, still can't be told from a node that never wrote.
