# Listing objects, importing keys, and a node that is starting

Three gaps that a model found when it moved a ticket shop in as a new user would.

## Listing a class's objects

An index of its own would cost every new cart a second write. Each owner's indexes already name its objects by shard, so a page asks the owners in order of shards. An id fixes its shard, so the last id is the whole cursor.

It could break two invariants. A deposed owner would miss its heir's objects (3), so an answer passes the gate, and the shards' epochs must be the same before and after. An unreadable index block would
look like no objects (7), so that, or any recorded loss in a shard, is an error. That is stricter than it need be: a loss in another class of the same shard refuses the page too.

An owner reads one shard, then two, then four, until the page is full. On three nodes of a development build, on a busy machine:

| Objects | Page | ms a page |
| --- | --- | --- |
| 0 or 50 | All | 5 to 28 |
| 20,000 | 1,000 | 25 to 90 |
| 20,000 | 10,000 | 370 |

A page reads every class of its shards, so a small class beside a large one costs a walk of the large one. Millions of objects were not tried.

## Importing KV, R2 and D1

Cloudflare's API would lose R2's custom metadata, version and time of upload. `revert` already writes a key with its stored head, so `import` uses its endpoints, and a D1 database is one object like any other.

A put that fails may still land, and could then undo a client's later write. So a put is never just repeated: each round takes a new ticket, which ends the last round's writes.

An R2 export would have gone into KV without a word, with each object's description as its metadata. That is now refused. A list that was cut between two lines also went in without a word, and now gets a warning.

On the same cluster, a file of 200 MiB took 0.9 and 1.1 s, and 20,000 small keys 11, 21 and 25 s. With their owner killed on the way they took 32 s, and an export of the copy was the same byte for byte. Each key is a request, and 64 are in flight. Sending many in one is the next step if that is too slow.

## A node that is starting

Its ports listened from the start, so that one in use would stop it early. The kernel then accepted clients, who waited for as long as npm did.

Answering 503 would have needed a second handler, and a balancer that works on connections would still send clients there. Now the port is bound and doesn't listen, so a connection is refused, just as while the node was down.
Linux lets two sockets with `SO_REUSEADDR` bind one port while neither listens, so the option is cleared until the node listens.

## Times in a tail

Stock workerd reports 0 for both times. It hands an event over as soon as that ends, so `wallTime` is the time since its start: 2,003 ms for a request of 2 s. Nothing measures one event's CPU time, so `cpuTime` is left out.
