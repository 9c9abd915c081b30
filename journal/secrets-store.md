# A secrets store is one object, with a number in the catalog

## The problem

A binding to Secrets Store deployed with a warning, and threw. Programs call its `get()` in every request, often to check a signature. So a read must be quick, must not stop for a failover, and must not give a key that has been replaced.
Cloudflare allows an account 100 secrets of 64 KiB.

## Options

Only the last was built.

| Way | Verdict |
| --- | --- |
| Sealed values in the catalog | Local and exact. But every node would hold up to 6.4 MB for each tenant, and each change would log them all again |
| Copy the value into each version, like a function's own secret | A change would be a deploy of every function that binds it, and a rollback would bring an old key back |
| A table of keys, read as KV is | Names, ids and the count span 16 partitions. A node that is cut off would serve a replaced key |
| One object, cached for a second that each change waits out | Exact, but all the tenant's requests stall for that object's failover |
| **One object, cached under a number that each change raises in the catalog** | A confirmed change reaches every node as a deploy does. So a cached value needs no owner. A change needs a leader |

## How it could go wrong

| Risk | What prevents it |
| --- | --- |
| A node caches the old value under the new number | The number is raised only after the object has saved the change |
| The API's node dies between the two steps | Its client gets no answer. Caches reload every second anyway, and a retry raises the number even if the object refuses it as done |
| A token for one function binds another secret of the store that it has | The check of its reach compared only resources. It now compares a binding's `OnePart` too |
| A value shows in a backup, an export or the audit record | It is sealed before it leaves the API's handler |

## Figures

Each time is of one request that calls `get()` 500 times in a row, divided by 500, over six such requests. It was the tests' build, on four cores of a machine with a load of 46.

| A value of | Leasehold, ms | Stock workerd, ms |
| --- | --- | --- |
| 32 bytes | 0.10 to 0.19 | 0.03 to 0.05 |
| 64 KiB | 0.20 to 0.39 | 0.06 to 0.12 |

Stock workerd has its values in the process, from its start. Ours asks the node each time, which is what lets a change arrive at once.

[A public project](../docs/internals/projects-tried.md) was asked for its page 80 times through two nodes, from the moment that the third, which owned its store, was killed. Every answer had the newest value, and the slowest took 1.02 s.

## Left

- A deploy doesn't check that the secret exists, since the catalog has no names. That also lets `leasehold deploy` create the store first, under the id that the config has.
- A node that has not read a secret since the store's last change waits for the failover, and one that has may wait 1 s.
- `leasehold revert` puts a store back only if it was lost. The API has no bulk deletion and no quota.
