# R2's S3 API is a front on the binding's calls, and its rules run in the partitions

Projects hand browsers presigned URLs, serve a bucket at a domain, and start work from its events. With only the binding, each needed a Worker written for the purpose, and rclone couldn't move a bucket in.
Only the options in bold were built.

## Who speaks S3

| Option | Why not |
| --- | --- |
| Presign URLs to the store beneath | An object is a row and some checksummed files, and the store's keys open every tenant |
| A Worker of ours in front of the binding | A process for each tenant, and the door's 100 MiB limit on a body |
| A parser of our own | Signatures, chunked bodies with trailers and XML are a library's work |
| **`s3s`, in the node, calling what the binding calls** | Our Rust builds only 0.14.1, and a panic in it ends the node |

The second price was real. These came from reading 0.14.1 and the fixes since, and each is now refused before `s3s` sees it, or checked after it:

| In 0.14.1 | What it would have allowed |
| --- | --- |
| An `x-amz-` header need not be signed | The holder of an upload URL adds `x-amz-copy-source`, and copies any of the tenant's objects |
| A header is copied for each time that `SignedHeaders` names it | With only a key's id, which every presigned URL shows, a request of 128 KiB takes gigabytes |
| An unknown subresource is ignored | `DELETE /bucket?acl` deletes the bucket |
| The metadata word `=?=` is sliced from 2 to 1 | A tenant ends the node |
| A chunk is held whole, and a chunked body's length is not checked | Unbounded memory, and a cut upload stored as whole |
| A presigned URL may last 136 years | |

The fuzz target `r2-s3` covers the guard and those parsers, but not the decoder of chunks, which needs a signature that holds.

## What a key is

Cloudflare's secret is the SHA-256 of a token. That is exactly what our catalog stored in the clear, so whoever could read the bucket or a backup could have signed.

| Option | Why not |
| --- | --- |
| A second kind of credential | Its own commands, expiry, limits, revocation and rules for a restore |
| A secret derived from the cluster's and the token's id | It needs a new command to show it, and Cloudflare's recipe would fail |
| **A new token is known by the hash of its hash, and keeps the first hash sealed** | Older tokens can't be keys, since their hashes are in old backups |

The prefix `lh_2_` says which way to hash, so there is one look-up.

## Lifecycle rules

Storing an expiry with each object, as KV does, would mean rewriting every row when a rule changes, and a half-done rewrite would delete by a rule that is gone.
So **a partition scans**, judges and removes a row in one transaction, and notes when the next falls due. A bucket with no rules pays one look-up in the catalog for each turn.

The first form counted an age from the object's `uploaded`. An owner whose clock was two days behind would have made objects that a one-day rule deleted at once. Review found it before it landed.
While clocks disagree, an object in a bucket with rules now also keeps the latest clock's time.

## Events

Sending to the queue after the put loses the event if the node dies between the two, and sending before it tells of puts that failed. So **the event is a row in the put's own transaction**, and the partition sends batches until the queue confirms them.
The tables `aging` and `events` are made on first use. A step of the schema would have kept 0.3.0 from opening any partition during a roll.

## What a tester found

A model tester found [a loss](bugs/s3-xml-read-in-part.md) and [a way past a route](bugs/public-key-slips-past-its-route.md). Odd keys, wrong dates and another tenant's key held.
So did lists that were appended to with `If-Match`, on 12 keys, through three paused nodes, a paused store and two kills: of 4,003 confirmed writes and 5,524 reads, none was lost, forked or stale, and 96 multipart uploads were whole.

## What real clients found

- **A Worker's own signed `fetch` failed,** since the outbound path drops `Host`, which is signed.
- **boto3's next request after a refused put got a 400.** It had sent `Expect: 100-continue` and kept its body back, and the node, draining that body, read the next request in its place. Such a refusal now closes the connection.
- **The AWS SDK for JavaScript presigns an upload with the CRC of no bytes.** Checking it would refuse every such upload, so that one value is ignored.

rclone 1.73 synced 403 files of 1.3 GiB, four of them in parts, while one of three nodes was killed. It took 10 s, and `rclone check --download` through a third node found no difference.

Ceph's `s3-tests` (5b39871) ran with its clean-up changed to list objects in place of versions. Of the 886 tests in `test_s3.py` and `test_headers.py`, 614 were left out by marker or name, as being for access lists, policies,
versions, locks, encryption, tags, logging, forms, version 2 signatures, shortened days or Ceph alone. **202 of the other 272 pass.** The 70 failures were sorted by their messages, by a model:

| Failures | Cause |
| --- | --- |
| 23 | They need access lists, versions or `GetObjectAttributes` after all, which are refused |
| 14 | Both refuse, with another status or wording |
| 10 | They read back a checksum, and only the MD5 is kept |
| 10 | We accept what they expect refused: a copy onto itself, a repeated abort, a short bucket name, or a header that the test tries to remove or empty |
| 6 | We refuse what they expect accepted, such as a dot in a bucket's name or a body with no length |
| 4 | An answer is spelt otherwise, such as a rule's prefix inside `Filter` |
| 3 | The rig: one key for all of its users, and a host's name that didn't resolve |
