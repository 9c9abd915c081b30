# The audit record missed changes, and called a failed one done

## How it showed

Found by a model tester of the audit record, before any release had it.

| Request | The record |
| --- | --- |
| `GET /queues?name=…` or `GET /r2/buckets/…` under `leasehold deploy`'s grant, which creates what it looks for | Nothing |
| A slow script that ends in `DROP TABLE`, whose client leaves | `may have run`, with no SQL. The table was gone, and `--search` found nothing |
| `DROP TABLE` in a body with two `sql` fields, or with half a surrogate pair | `done`, with no SQL |
| A D1 import that fails | `done` |

## Cause

The method decided what was recorded. Notes were kept beside the request and joined its entry only with the answer. Rust read the body for the record and JavaScript read it for the database, and a body that
only JavaScript could read still ran. Wrangler expects a failed import under a status of 200.

## Fix

Every authenticated request has an open entry, and `save_entry` puts it in the bucket with its notes so far. Every catalog transaction calls that before it commits, whatever the method. D1 queries and KV's bulk
calls do so once they know their statements or keys, which costs each one more put. An entry that is dropped saves its notes. A query that the record can't read is refused, and a handler can mark a 200 as a failure.

Recording every `GET` under a grant would have been shorter, and would have filled the record with looks that changed nothing.

## Test

`tenants::audit::an_entry_tells_what_happened_however_it_was_asked_for`.

## What is left

SQL past an entry's 1,000 bytes is not recorded, so a `DROP TABLE` late in a long migration can't be searched for. What a catalog transaction changed is noted once it has committed, so a node that dies between the two leaves only the path.
