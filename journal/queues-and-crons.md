# A queue is one object, and work is leased to whoever runs it

## One object or many

The peer spreads a queue over up to 1,024 objects, since each of its commits costs two store round trips. The cost is that its
metrics are one shard's, and its `max_concurrency` is a number of shards. Here a turn takes every waiting call into one commit,
so one object seemed enough for the 10,000 messages a second that we need, and it keeps metrics, purge and concurrency exact. It
was: [services-speed.md](services-speed.md) has the rates. Consumers, which are the real work, run on other nodes.

## Knowing that a consumer is still running

A handler may run for 15 minutes, and its queue may move or fail over meanwhile.

| Option | A planned move | A consumer's node dies |
| --- | --- | --- |
| Leases in the owner's memory | Repeats every batch in flight | Noticed only when a socket closes, which a paused node never does |
| Saved leases of 16 minutes (the peer; a new instance fails them all) | Repeats them, and costs an attempt | Up to 16 minutes |
| **Saved leases, renewed every 2 s in memory** | Repeats nothing | 10 s |

The runner renews and settles through the ordinary call path, so it needn't know who owns the queue. A lease is one row for the
whole batch, and messages are never rewritten.

A lease runs only while the queue [could hear of it](bugs/batch-leases-ran-out-unheard.md). A lapsed lease costs no attempt. Otherwise a queue with `max_retries = 0` would drop a message whose node died before the handler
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

Only the third was built. The gate alone [was not enough](bugs/cron-run-outlives-its-seal.md): it is asked again at each write, and covers service bindings. Handlers that throw were already retried, so they had to bear a repeat anyway. What remains is the
window that alarms have too: a run that ends after its node lost the store, and before that node's lease is over, can't save its
end and is repeated. While releases 0.1 and 0.2 share a cluster, a run whose shard moves from one to the other has the old guarantee.

We looked again at closing that window, and it can't be closed. A handler's last effect and the record of its end go to two different
places, and a node can die between any two steps. The heir then sees the same bucket whether the run had done nothing or everything, so
it must repeat some finished runs or drop some unfinished ones. A deposed node that still lives could tell the heir of its end, but the
heir claims the run as soon as it has the shard, so it would have to wait for a message that a dead node never sends. A handler that must act
once can key its effect on `scheduledTime`, which a repeat keeps.

## Which deaths count as an attempt

A batch whose process died was charged unless the socket showed it unread. But the process can die after reading it and before the
handler starts, and with `max_retries = 0` the message was then dropped unseen. Worse, one batch that ran out of memory cost an
attempt to every other batch in its process.

| Option | Why not |
| --- | --- |
| The dispatcher tells the node just before it calls the handler | The gap is smaller and still there, and neighbours are still charged |
| It tells the node just after | A handler that loops or crashes at once never lets that out, so it comes back for ever |
| A second, saved count of deaths, with its own limit | Enough bad luck still drops a message unseen, and it changes the stored format |
| **Run the batch again, under the same lease, in a process of its own** | Chosen (feae4f1), and the only one built |

Alone, a crash or a broken limit can only be the batch's doing. A kill from outside is not, except that the kernel may kill a
handler for its memory before the watchdog sees it. So that counts once the process has computed for 250 ms.

A function has one such process on a node, and a batch that finds it taken goes back in line. Waiting for it would have run 250
innocent batches one after another. The price is that a message that does crash its process runs twice for each attempt.

## Who tells a queue that it has a consumer

Not the API, which can die after its commit. Each node compares the catalog with what it has woken, for the shards that it owns
and at their epochs. A new owner has woken nothing, so it needs no hand-over.

It first compared settings by value, twice a second. A pause and a resume between two looks left them equal, but a send in between had
seen the pause and set no alarm, so the backlog waited for the next call.

| Option | Why not |
| --- | --- |
| Look at every catalog | A turn reads the catalog for itself, and a watcher can still skip one |
| Compare the tenant's revision | Every deploy would restore all of the tenant's queues |
| A paused queue wakes itself every few seconds | It would never close, nor would one with no consumer |
| **Compare the records by identity** | Chosen. A node that is sent the whole state wakes its queues and schedules once for nothing |

## Batches on a node that slept through a deploy

A deploy doesn't wait for a silent node that owns none of the tenant's shards, so one that woke late ran batches on the old code. Refusing batches without a lease would
stop queues whenever no coordinator leads. So such a node first asked the queue's owner for the tenant's revision (31e5946). It now makes [the check that all code has](vouchers.md).
Only that was built. With the coordinator paused, 99 messages still drained in 211 ms.

## Attempts that no handler made

workerd reports `exception` for a handler that threw, for a missing handler, and for a message that it can't deserialize. We counted
all three as attempts, so a deploy without a handler, or one webhook nested 3,000 deep, deleted confirmed messages unread.

| Option | Why not, or why |
| --- | --- |
| Only refuse such deploys and sends | Clusters already hold both, and the depth that fails depends on V8's stack |
| Retry a failed batch one message at a time | Every handler that throws would see other batches than on Cloudflare |
| **After a failure, find out whether the handler can have run** | Costs nothing while batches succeed |

The dispatcher sends each message of a failed batch to an empty handler of its own, which is workerd's own decoder, and the batch
runs again without those that fail. Whether there is a handler is asked once for each version, by the check that a deploy runs.
That check can't see a handler that is an instance field, so such a handler's failures use no attempts.

## What the tests found

- The first fault run reported lost messages. The queue was right: the test's consumer wrote to KV, threw when KV failed over, and
  had no retries. The consumer now retries its own write, and the queue still has none.
- A call that was still *dialling* a dead owner was cut at the failover, and reported as "may have run". It is now known to be unsent.
- One benchmark run ended with "some messages never arrived". The benchmark then counted arrivals in one object's memory. With
  each id saved (2ff35c2), the object also reports how many it had when it last started. In 3 of 20 passes of the old build on
  a busy machine it had started anew in mid-run, with 10,100, 2,100 and 300 ids behind it, which the old count would have lacked for
  ever. No id was missing, repeated or retried in any of the 20. So the queue lost nothing. We take the restarts for the balancer
  moving a hot shard, and did not confirm that.
