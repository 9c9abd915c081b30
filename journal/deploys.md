# Deploys: one transaction, and files that the catalog can prove dead

## The problem

Wrangler sends a deploy as about eight requests, to any node, while other deploys of the same tenant may be running. A broken
script must change nothing, a migration must never land without the code that it is for, and 30,000 functions must not make each
deploy dearer. Clean-up must follow the rule that age proves nothing.

What Wrangler sends and expects was read from its bundled source, 4.86.0 and 4.177.0. Nothing was compared with Cloudflare's
live API. The error codes that Wrangler branches on come from that source; the others are unchecked.

## Decisions

**A change is drafted against one revision of its tenant, and commits only at that revision.** The alternative was to send
commands to the coordinator and check them there. That would put bucket reads and a trial start inside the state machine. A lost
race is drafted again, and a lock per tenant and node keeps one node's requests from racing each other. Twelve `secret put`s
through three nodes at once all count, and leave no stray file (`racing_changes_through_different_nodes_all_count`).

**Histories lie in the bucket, and the catalog holds one name.** A full history (20 versions, 10 deployments) measured 1,559
bytes compressed. For 30,000 functions that is 47 MB before decompression, in every node and every snapshot, for data that only
`versions list` and `rollback` read. The price is one more put and one delete a change. The in-catalog form was not built.

**The history's name carries the revision that it was drafted against, and it is written before its version.** Then a history
that the catalog has passed without taking up can never count, and it names every file that its attempt may have written. One
routine serves a replaced history, a lost race, a crashed node and a deleted tenant. My first plan reused the version's file
across attempts. That is wrong: a sweep that retires the first attempt's history deletes the file under the second. So each
attempt has a new version id.

**Asset uploads need a fence of their own,** since they span many requests and revisions. The sweep first commits
`uploads_from_ms` for the tenant, and a deploy of an older upload is then refused. The clock picks the moment and nothing else.

**Every version gets a trial start, outside the tenant's lock.** It is most of a deploy's cost (below). Parsing alone would miss a
throw at the top level, a bad compatibility flag and a missing class.

**`leasehold deploy` gets a grant, not the operator's token.** Wrangler prefers a config's `account_id` to its environment, so
with the operator's token an old provider's config could not be aimed at a tenant at all. The grant also says "create what is
missing", so that no config parser is needed: Wrangler's own look-ups and bindings name the resources. Creating them for every
token was rejected, because a mistyped id would then give an empty namespace in place of an error.

**A node that a change can't wait for finds out from the bucket.** Each change leaves a mark there, and a node with no lease looks
before it runs a request. [The bug](bugs/old-code-on-cut-off-node.md) has the alternatives.

## Measured

`leasehold dev` with 3 nodes and a folder as the bucket, dev profile, on a shared 32-core machine at a load average of 100 to 118.
Four runs in a row of `leasehold-check populate --tenants 60 --functions 1000 --app probes --parallel 16`, each with a new prefix.
CPU time is from `/proc`, and includes the processes' idle work.

| Functions before | Wall time | CPU a deploy: nodes | Trial workerd | Coordinators |
| --- | --- | --- | --- | --- |
| 0 | 19.1 s | 11.3 ms | 39.0 ms | 4.2 ms |
| 1,000 | 23.1 s | 10.7 ms | 38.6 ms | 4.1 ms |
| 2,000 | 24.1 s | 11.1 ms | 39.7 ms | 4.3 ms |
| 3,000 | 28.2 s | 12.1 ms | 44.4 ms | 4.3 ms |

Wall time rose along with the machine's load, so only the CPU columns say anything about growth. With those 4,000 in place, 40
uploads one after another each took a median of 202 ms, and at most 408 ms, to serve on all three nodes.

## What went wrong

- `wrangler tail` closed at once, although `curl` could read the same socket. Wrangler sends its first WebSocket frame unmasked,
  which the protocol forbids.
- Hiding Wrangler's banner doesn't stop its update check: it looks again after an unexpected error. It now finds a fresh answer in
  its cache.
- The first overlap test for hosts said that `*.x.com` takes `x.com`. A table of pairs, tried in both orders, caught it.

## A deploy and a silent owner

A deploy waited for every node that had a lease. That assumed that a node without one serves nothing, but it serves on, and confirms each answer
with a put until its log is sealed. While expiry followed the lease by 0.2 s the gap was hard to hit. Once a strained fleet got 7 s and more, the audit
hit it in one run of six: two nodes woke from a pause of 4 s, 0.8 s after a deploy had returned, and answered six reads with the old code.

| Option | Verdict |
| --- | --- |
| A node without a lease runs no object | Breaks "every coordinator is gone, and objects keep serving" |
| Wait for every node until it has the change or is sealed | One region that is cut off with its buckets would stop every tenant's deploys |
| Wait for the owners of the tenant's shards until then, and for other nodes as before | Chosen. Only a tenant whose own objects are out of reach waits |

The leader's answer names the groups that have an owner behind, and the node asks again while its own is among them. A new request that named the group
would have needed a fallback for older leaders. This way an older node can't read the new answer, and so waits too.

Stateless requests keep their exception. A put could not help them: the change is not in any log that their node writes.

The simulation had only checked that deploys arrive in the end. It now checks each answer, and the old rule, kept as the flaw `deploy-skips-silent`,
fails 10 seeds of 200. Our first two tests on real processes passed on the old build. Their deploy went through the node that was cut off, and so waited for the cut to heal.

## The API on a node with an old catalog

The API had the same gap. A node that was cut off gave a function's code to a revoked token. It also confirmed the removal of a schedule that it had
never heard of, since a draft with no edits asked nobody.

| Option | Verdict |
| --- | --- |
| Wait for every node before `revoke` returns | A node that is cut off can't be reached, and its seal doesn't stop it from answering |
| Ask the leader at each request | Sound, but it costs a put, and KV and queue traffic through the API would land on the leader |
| Require a live lease | Leaves the moment between a node's first new grant and its catching up |
| Require a live lease, and the catalog that its first grant named | Chosen. It takes no message. Under a leader of 0.2.0, which names none, it is the option above |

The price is that the API's data requests stop while no coordinator leads. They can't both go on and honour a revocation.

A draft with no edits may also be the retry of a change that has yet to spread, so it now waits like any other.

## Making Wrangler print a warning

Wrangler prints the `messages` of an answer only if the request failed. We read both tested releases for text from the server that they print after an upload.

| Field | Printed by |
| --- | --- |
| `exports_reconciliation.warnings` (used at first) | 4.177 only, and only when a deploy creates the function or migrates its classes |
| `startup_time_ms` (chosen) | Both, after `deploy` by either of its requests and after `versions upload`. It is printed as it comes, so it may be text |

Only a client that calls itself Wrangler gets text there, and only when there is a warning. Others get the number, and the warning in `messages`.
