# Trying to break the first changes after 0.5.0

Three model testers who wrote none of the code tried it at 57006d12, when every part had just been merged. They shared four cores of a machine that was running the whole suite, so their times mean little.
Each find repeated, and passed with its trigger left out. A fix was checked by its author, with the tester's script or a test of the project's, and no tester has tried the fixes.

## What held

| Tried | Result |
| --- | --- |
| 14 kinds of swapped store, with backups | None of 33,855 writes lost, and none of 48,860 answers stale |
| A roll from 6313473 under load, and then four faults | None of 10,178 writes lost |
| 39 swaps for young or empty stores: near, far and with scribes | 15,890 writes and 57 exports, all right |
| A restore drill | Nothing ran early, and everything ran once after `go-live` |
| About 140 deploys of every strategy, with 16 faults | In 33,000 calls and messages, no lost write, repeated unmarked call, disorder or old code |
| 8 nodes, 7 pauses and 51 deploys | All 1,702 requests ran once, 431 of them forwarded, and none on old code |
| Three rolls of the secret, with kills, a move, backups and restores | No wrong answer in 4,276 writes, 553 S3 puts with their events, and 264 changes of a secret |
| Usage through drains; revocations at a paused node; four certificates through a lost renewer | All exact |

## Finds

*New* means that 6313473 did right.

| Find | New | Outcome |
| --- | --- | --- |
| [A second `accept-copy` lost confirmed writes](bugs/second-copy-passes-over-the-first.md) | Yes | Fixed, unless the first copy is from before format 5 |
| A `fetch` on another function's class ignored its time limit, since a `TimeoutError` says that it is retryable | Yes | Fixed |
| Orders whose work only waits got 503 while another function of the tenant computed | Yes | Fixed |
| A module's cache was put down to work, and half of the visitors got 503 for good | Yes | The rule on heaps was removed, so work that only holds memory can be lost again |
| A crowd over 900 nested URLs lost two thirds of its `waitUntil` calls | | Fixed |
| A deploy that adds a `retryable()` mark repeated a call of the old, unmarked method | Yes | Open |
| A deploy cut an RPC's stream in its first pause | | Fixed |
| A deploy returned with old code serving, once a deferred deploy followed it. A tenant's other changes wait out a deploy | Yes | The first is fixed, but for a deploy that follows within 3 s. The wait is open |
| A MySQL session that changed its connection lost an early savepoint, and gave 0 for some spellings of a question about its last statement | Yes | Fixed, but for `LASTVAL` two statements later |
| R2's rules were accepted in mid-upgrade. An older leader dropped their hosts for good | | Fixed. They had no gate on the format, so changing every gate had not found them |
| Taking `preview_urls` out of a config left old versions public | | Fixed |
| A deploy or a drain cuts a loaded facet's `waitUntil` work, with no line in the log | | Open. Loaded code has no glue |
| A failed request lacks its objects' lines if it came in at another node | | Open |
| `tenant move` lifts a quota for about 20 s | | Open |

Seven of the fourteen were made by the changes themselves, and none of those had failed an author's own tests.

## Seen once, and not traced

- At a load average of 177, a node seems to have taken an anchor in a copy, and its objection kept the cluster off the real bucket for over a minute.
- After swaps with live connections the cluster took up to 10 s to recover, where 6313473 took 5, in six rounds each.
- `revert` refuses a secrets store, and calls it a queue. `DeleteObjects` of a key with a control character deletes it, and gives 500. A read-only token can't run `d1 migrations list`.
- On a marked class or another function's, getters in a call's arguments run twice.

## Not tried

Network cuts during deploys, a lagging node's withdrawal, the timers, the MinIO that doesn't sync, the audit record with its bucket down, and S3 uploads with signed chunks.
The fix to descent joins the descents for the whole map, so a shard that lived in the control bucket may follow the wrong line. Nobody has tried that.
