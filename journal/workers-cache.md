# Polls that never reach workerd

## The problem

One seat map of 50 KB serves 3,500 reads a second, and a large sale has 50,000 polls a second. On three nodes of three cores, the two ways that a
function had to spare its object both still ran a handler for every poll:

| The map is kept in | Most served a second | CPU for each |
| --- | --- | --- |
| The Cache API | 7,200 | 1,000 µs |
| A module's variable | 14,700 | 510 µs |
| A plain server of the same bytes, as the limit | Over 20,000 | 46 µs |

Cloudflare's answer is Workers Cache, the `cache` setting, which we accepted and ignored. [The users' page](../docs/workers-cache.md) says what was built.

## Measured

Release builds ran three times on an idle AMD EPYC, with three nodes of three cores, S3 Express's delays, and 50 holds a second to the same object. Polls came in at all nodes over plain HTTP/1.1, open-loop, for 3 s a case.
CPU is all that the nodes and their processes took, less what the holds take alone. No poll failed or was cut short. The last column is the longest time from a hold's answer to the sending of a poll that lacked it.

| Answer | Polls a second | CPU for each, µs | Slowest 1%, ms | The object's calls a second | Oldest, s |
| --- | --- | --- | --- | --- | --- |
| 20 B, `max-age=1` | 5,000 | 95; 70; 71 | 2.6; 2.2; 2.1 | 1.0 | 0.985 |
| | 50,000 | **48; 44; 42** | 6.1; 4.2; 5.4 | 1.0 | 0.988 |
| 50 KB | 20,000 | 77; 59; 57 | 6.4; 3.9; 2.8 | 1.0 | 0.982 |
| | 50,000 | **74; 70; 52** | 9.5; 9.6; 6.7 | 1.0 | 0.975 |
| 50 KB from the plain server | 20,000 | 29; 46; 34 | 10 | | |
| 1 MB | 1,000 | 328; 310; 317 | 12; 15; 5.6 | 1.0 | 0.981 |
| 1 MB from the plain server | 1,000 | 684; 869; 738 | 23 to 24 | | |
| 20 B, `max-age=600`, and each hold purges | 50,000 | 55; 47; 53 | 41; 36; 29 | 43 to 47 | 0 |
| 20 B through a gateway and `ctx.exports` | 3,000 | 839; 571; 650 | 13; 8.4; 9.2 | 1.0 | 0.986 |

Beside 50,000 polls the slowest 1% of holds took 24 to 32 ms, and 44 to 45 ms with a purge in each. The plain server is the rig's store, with that store's delays, and its figure for 1 MB is no limit. TLS, HTTP/2 and more than three nodes were not measured.

| A handler that answers 20 B with `no-store`, 5,000 a second | CPU for each, µs |
| --- | --- |
| 6313473 | 252; 298; 244 |
| With no setting | 286; 245; 255 |
| With the setting | 302; 283; 287 |

A function with no setting pays one look in the catalog, which these runs can't show. With the setting, an answer that is not kept costs about 30 µs more. One of those runs had a slowest 1% of 125 ms, for no known reason.

## How it could break a promise

| It could | What prevents that | Test in `services::workers_cache` |
| --- | --- | --- |
| Give one user's answer to another who waited for the same call | Waiters get nothing from the call. They are only woken, and look in the store as any request does | `a_regions_misses_make_one_call…` |
| Cross tenants, hosts, versions or props | All are in a SHA-256 key, with lengths. Props that JSON can't tell apart bypass the cache | `no_answer_crosses…`, `calls_from_inside…` |
| Be poisoned by a body, or by a header that a node between drops | A request with a body bypasses it. An entry carries its own variant, which each node checks against the client's headers | |
| Keep an answer that a purge overtook | It is stamped before its call | `a_purge_covers_an_answer_that_was_still_being_made` |
| Serve a purged answer on a node that was cut off or paused | Its loan counts from when it asked, on the clock that leases use | `a_node_that_a_purge_cannot_reach…` |
| Forget a purge in a failover | A new register has a new series, which voids every stamp | `a_purge_is_not_forgotten…` |
| Let an unsaved write out | An answer is kept only once it has left its process, and so has passed the gate. Calls from inside use a gated channel | |
| Run a request twice | A request's handler is a `FnOnce`. A stale hit's one call is its refresh | |
| Lose KV's promise to read a node's own writes | The handler is called from the entry in the usual way, so the news travels as before | |
| Serve a suspended tenant, or old code | It comes after ingress's checks of both | `no_answer_crosses…` |
| Be misread by 0.5.0 | The setting is stored, and copies are lent, only from format 5 | |

Five broken variants were tried against those tests: no recall, a loan with no end, a series that is ignored, a change that doesn't wait for copies, and a stamp
that is taken after the call. The last one passed them all, though one test was written for that race: with calls collapsed, the node seldom hears of a purge during
one. The test that holds a call open was added for it.

## How a purge reaches every node

Only the last of these was built. The others lost on paper.

| Design | For | Against |
| --- | --- | --- |
| A change to the catalog | It exists, and hits would outlast any failover or outage | Tenants' code would write to the leader's log, and each purge would go to every node and race its tenant's deploys. Cloudflare lets a Worker purge after each write |
| Send it to every node | One round trip | The sender's map may lack a node that has just joined, or one that was expired and still serves on a witness's word |
| Nodes poll, and a purge waits one period | The least code | Every purge takes that period, inside the handler of a write |
| **A register with loans** | Two round trips, only to nodes that served the function in the last second. No put | A move of its shard empties the cache. A node that was idle for 1 s makes one round trip before its next hit |

While a node can't hear the register, it could send every poll to the function, which at 50,000 a second would swamp the object just as it fails over. But a call that begins after a request
came is newer than any purge that the request could know of. So the node still collapses calls under that rule, at most ten a second for a key. The same rule keeps polls moving when each write purges.

With 4,000 polls a second on the two other nodes, in a build with little optimisation, one run each:

| Fault | Polls |
| --- | --- |
| The node with the register and the object is killed | They wait for the object's failover, about 3 s, and a second's worth pass the client's 2 s. No stale answer stands in, since purges are unknown |
| A node that settles some of the keys is paused | None fails. The slowest 1% of that second take 1.5 s |

## Who calls the function

Cloudflare's upper tier calls the Worker itself. Here that would send each uncacheable request, with its cookies, through one more node, start the function wherever keys hash to, and
break KV's promise about the entry. So the node that settles a key is only a lock and a store, and the entry makes the call. A claim is one HTTP/2 stream, so it ends with its holder.

Age counts from when the function was called, and between nodes from the earliest moment that the receiver can be sure of. So `max-age=1` means that the object was read at most 1 s before the poll came.
Polls wait for the refresh, once a second. Refreshing ahead would hide that, but would run a visitor's request that Cloudflare would not, and `stale-while-revalidate` already asks for it.

For `ctx.exports` and service bindings the handler runs in place, between two messages to the node. For the node to call it would have needed a way into any entrypoint with props, and would have turned exceptions into 500s.
The answer is not sent back through the node, since workerd sends a whole body before it reads a response, and an endless one would hang.

## Copies of the Cache API's entries

These were built, measured and **taken out again**. They are in the commit "Answer matches of a hot cache entry from a copy on the reader's node".

Its docs promise that a delete holds everywhere once it returns. Recalling copies would need a message for each put of a hot entry, and a dead reader would hold that put for its whole loan.
So a loan is only 50 ms, and a change waits it out. A loan ends when its entry expires, so the usual put, after a miss, waits for none. An entry is lent only after 32 matches, or a counter that
is matched and put in turn would take 63 ms a step. A reader in another region gains nothing, since its loan is over when it arrives.

**On three nodes the copies gain nothing that can be measured, and the slowest matches are slower.** This is the pattern of Cloudflare's documentation, with `max-age=1`, at 5,000 a second:

| Body | CPU for each, µs: 6313473 | With copies | Slowest 1%, ms: 6313473 | With copies |
| --- | --- | --- | --- | --- |
| 20 B | 515; 502; 500 | 445; 554; 493 | 9.6; 14; 17 | 15; 27; 32 |
| 50 KB | 625; 606; 611 | 662; 629; 560 | 14; 16; 20 | 59; 20; 61 |

The guess that a match is dear because it goes to another node seems wrong. A handler alone takes 250 µs, and the rest is probably workerd's request to its node, which a copy doesn't spare. The runs did not count how many matches the copies answered.
The likely cause of the tail is that many requests miss together and all put: the first put is lent within milliseconds, and matches of the next wait for that loan. The builds differ in much else too.
What copies should still do is keep a large fleet's matches off one node, which was not measured. Unless a run on many nodes shows that, "Answer matches of a hot cache entry from a copy on the reader's node" should be reverted.

## What a model tester found

It checked 104,000 reads against 3,349 purges and deletes, through 22 faults, and none was old. In plain use it found five faults that the tests had missed:

- A cached entrypoint that returns another's answer kept a copy with no tags, which a purge then missed.
- A range of an answer with `Content-Encoding` was cut from the encoded bytes, for a client that can't decode them.
- After one private answer, the region's node could offer an older entry for ever in place of a refresh.
- With one `cf.cacheKey` for several paths, a purge by prefix matches only the path that filled the entry.
- From inside, a body that takes over 5 s was never kept.

The first four are mended, and the last is a [known issue](../docs/known-issues.md).

- **Tags.** A cache renames the two headers to `leasehold-cache-tag` and `leasehold-cache-control`, which a cache further out reads, and ingress takes out of every answer.
  Under their own names they would pass a gateway with no cache, unless ingress took them from all functions, some of which send them to a CDN in front.
  The callee's header can only shorten the caller's terms: otherwise its `max-age` would outrank a caller's `private`.
- **Shared keys.** No node knows all the paths that have been served an entry, so every prefix covers one whose key is not its path. Such an entry is kept apart from that of the path which the key spells.
- **Ranges.** An encoded answer is sent whole, as HTTP allows.
- **Refreshes.** If the region's offer is not kept, the refresh asks again with that offer's id, and so gets the claim.

## What a second model tester found

All four were between two caches, one before the default export and one before an entrypoint that it calls.

| Fault | Cause | Mend |
| --- | --- | --- |
| A plain `GET` got an empty 304 | The node's answer replaced the handler's only under two labels, and an answer that can't be kept has a third | It replaces every 304 |
| After `invalidate`, the outer cache kept the inner's stale answer for all of `max-age` | Nothing in that answer said that it was stale | A carried header does, and the copy is born invalidated |
| An answer with `max-age=1` was served 1.7 s old | `Age` is rounded down | A carried header has microseconds |
| A purged answer stayed a hit, if the inner cache was on a node whose recall was 0.4 s late | The outer node heard of the purge first, refilled from the inner's old entry, and stamped that as after the purge | The register answers a question only once the purges before it have ended every loan |

For the last we could have carried the inner entry's stamp outward, but a caller need not pass headers on. Or fills could have been stamped with the last purge that had returned, which leaves nothing cached until the next renewal.
The price of waiting is that a purge which can't reach a node holds other nodes' requests for 0.5 s, after which they call the function. That happens once for each lost node. We did not time polls again.

## A library

`http-cache-semantics` 3.0.0 follows RFC 7234, and its source has no `stale-while-revalidate`, `stale-if-error` or `CDN-Cache-Control`. Those and Cloudflare's default lifetimes are most of the rules,
and the Cache API already had a parser for directives, ranges and conditions. So the two share that, and only the table of file types is a library's.

## What the documentation doesn't say

The sources were Cloudflare's pages on Workers Cache (overview, configuration, keys, purging, debugging, limitations), the start of its note on `invalidate()`, Wrangler 4.177's upload code, and workerd's types.
Nothing was compared with Cloudflare itself. The pages on limits, debugging and the overview were older copies.

| Not found | Chosen |
| --- | --- |
| How long requests wait for another's call, and what follows | 5 s, and then one more call |
| Whether a request's `Cache-Control` counts | No, or any client could reach the object |
| Whether `no-cache` answers are collapsed, or stand in for errors by default | Neither: such pages are often one user's |
| Whether a request with `Authorization` is served what a stranger's request stored. One page says that it bypasses the cache, and another that it shares entries | It has a key of its own |
| From when `stale-while-revalidate` counts after `invalidate()` | From the answer's call, which is the strictest reading |
| The lifetime with `Cache-Control: public` alone | The default for its status |
| A purge's error codes, its most tags, and what an empty one does | Code 10001, 1,000 tags, and an error |
| Its rate limit, which the pages give by plan and only by a link | None, but 768 at once on a node |
| How static assets and event streams are treated | They are not kept |
| Whether objects have `ctx.cache` | Only the import works there |
| Any API for purging from outside. The pages say that a zone's purge doesn't apply | One of our own |

Three things differ on purpose. The host is in the key, since a function may serve many customers' domains. An answer with no lifetime is not kept if its request had a cookie, since one
forgotten header would give a signed-in page to all for two hours. And a purge covers all entrypoints, since one that takes too much is harmless.
