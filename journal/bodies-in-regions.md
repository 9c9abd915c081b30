# Large bodies in their tenant's region

## The problem

Every KV value and R2 body over 32 KiB lay in the control bucket. So a tenant's uploads crossed regions, stopped with that bucket's region, and competed with the log that
every lease waits for. That store was the first to fill on 277 machines.

## Which bucket

| Way | Verdict |
| --- | --- |
| A new setting for each region | The default would stay wrong |
| The uploader's log bucket | A request may run in any region |
| One log bucket for each namespace, fixed when it is made | Old namespaces gain nothing, and that bucket could never be retired |
| **The log bucket of the partition's owner, named in the row** | Chosen, and the only one built. The put needs that bucket anyway, so it depends on nothing new |

A row names it by a hash of its URL and the cluster's generation. A backup has all bodies under their keys, and a restore puts them in the control bucket without touching a row. The restored
cluster has another generation, so it knows none of those tags, and an unknown tag means the control bucket. We first meant to try the named bucket and then the control bucket. Every deletion would then
have gone to both, and a read would have rested on a "not found".

## What it could break

| Promise | The danger | What is done |
| --- | --- | --- |
| The roll from 0.3.0 | An old node drops the field, and looks in the control bucket | Tags wait for format 3 |
| No confirmed write is lost | An operator retires a log bucket that still has bodies | They are moved. This was half of the work, and we had not planned for it |
| | A move overwrites a newer value | The row changes only if it still has the old files. The copy is an ordinary reserved upload, so a crash leaks nothing |
| Erasure | A deleted namespace's folder is missed in some bucket | The register has each bucket before its first file. It drops one only when both the rows and a listing show nothing, ten minutes after any uploader last entered it |
| | A bucket that is gone blocks a partition's deletions in others | Its rows are put off for ten minutes at a time, and never dropped |
| Backups | One region's outage fails the whole backup | Its bodies are listed as missing, as its shards are |
| Jurisdictions | None. KV and R2 have none, and objects' state goes where it did | |

## Figures and the price

In a cluster of two regions, five large values were written, one of them through the far region. All five files lay in the home's log bucket and none in the control bucket, which used to get
them all. Latency was not measured.

A partition may move to a node with another of its region's buckets, and its bodies stay. So one destroyed log bucket can take bodies whose rows survive. `verify` names them, and `revert` puts them back.
The bodies of earlier releases, and restored ones, stay in the control bucket. Moving them would be a large copy that no operator asked for.
