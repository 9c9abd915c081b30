# A queue is one object, and work is leased to whoever runs it

## One object or many

The peer spreads a queue over up to 1,024 objects, since each of its commits costs two store round trips. The cost is that its
metrics are one shard's, and its `max_concurrency` is a number of shards. Here a turn takes every waiting call into one commit,
so one object seemed enough for the 10,000 messages a second that we need, and it keeps metrics, purge and concurrency exact. It
was: docs/services.md has the rates. Consumers, which are the real work, run on other nodes.

## Knowing that a consumer is still running

A handler may run for 15 minutes, and its queue may move or fail over meanwhile.

| Option | A planned move | A consumer's node dies |
| --- | --- | --- |
| Leases in the owner's memory | Repeats every batch in flight | Noticed only when a socket closes, which a paused node never does |
| Saved leases of 16 minutes (the peer; a new instance fails them all) | Repeats them, and costs an attempt | Up to 16 minutes |
| **Saved leases, renewed every 2 s in memory** | Repeats nothing | 10 s |

The runner renews and settles through the ordinary call path, so it needn't know who owns the queue. A lease is one row for the
whole batch, and messages are never rewritten.

A lapsed lease costs no attempt. Otherwise a queue with `max_retries = 0` would drop a message whose node died before the handler
began, which breaks "delivered at least once". The price: a message that kills its *node* would come back for ever. One that only
kills its process does count.

## A cron run belongs to an incarnation

Cron runs first used the same leases. A timer fences nothing, though: a node that was paused or cut off for 10 s went on with its
run while the heir repeated it, and a drain killed runs without waiting for them.

"Once" and "not lost" conflict when a node dies during a run, since nobody can know how far it got.

| Option | A node dies mid-run | Cost |
| --- | --- | --- |
| Save "started", and never start again | The job stays half done, or undone if it died just after saving | Simple, but a failover loses work silently |
| Every output waits for a saved commit of the schedule | Repeated; a finished run only if its last output fell within one put of the fault | A put for each of a run's requests |
| **The run's row names an incarnation, and its output passes that node's gate** | Repeated, once that node is sealed | A process for each run, since a gate belongs to a process |

Only the third was built. Handlers that throw were already retried, so they had to bear a repeat anyway. What remains is the
window that alarms have too: a run that ends after its node lost the store, and before that node's lease is over, can't save its
end and is repeated. While releases 0.1 and 0.2 share a cluster, a run whose shard moves from one to the other has the old guarantee.

## Who tells a queue that it has a consumer

Not the API, which can die after its commit. Each node compares the catalog with what it has woken, for the shards that it owns
and at their epochs. A new owner has woken nothing, so it needs no hand-over.

## What the tests found

- The first fault run reported lost messages. The queue was right: the test's consumer wrote to KV, threw when KV failed over, and
  had no retries. The consumer now retries its own write, and the queue still has none.
- A call that was still *dialling* a dead owner was cut at the failover, and reported as "may have run". It is now known to be unsent.
- We expected a node's memory to be level from 200,000 messages on, and it grew by 78–108 MiB up to a million. A run to five million
  (over 1 GB, dev build) showed a plateau: the owner's anonymous memory reached 310 MiB at about
  1.2 million and stayed within 286–348 MiB. It follows the rate of writes, not the backlog. We take it for the log's bounded
  buffers and caches, and did not break it down. The test now fills those first. Its first warm-up, 210 MB, stopped short of
  that plateau, and one run in three grew by 102 MiB against a limit of 100. After 420 MB, four runs grew by 7–39 MiB.
- One benchmark run ended with "some messages never arrived", and is not explained. The benchmark then counted arrivals in an
  object's memory alone, which a shard's move would reset; that is our guess, and the run's logs were not kept. The count is now
  saved, and three runs since found every message.
