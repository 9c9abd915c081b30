# A service is one folder, and the core carries its records unread

## The problem

A model's design review of 0.3.0 counted what a service touches: D1 reached into 15 files of 6 crates, and the rate limit into 7 of 4.
Six closed enums described the same things, and seven services were about to be built side by side. The compiler missed five traps.

| A new kind | Because | Now |
| --- | --- | --- |
| Became a queue binding | Five `_ =>` arms in the API meant "queue" | The API has no list. A `ResourceType` holds what the arms chose |
| Was never erased | `has_deleted` listed the kinds that go with their namespace | It lists the two that don't, and that list is closed |
| Had its files left out of backups | The walk looked for files in KV and R2 alone | A service gets no bucket, only tables, and each kind states its `Layout`. A walk that meets a kind that it lacks stops |
| Was malformed data to an older log reader | The byte had to be one of seven | Any byte is a kind |
| Stopped an older node following the map | An unknown variant failed the whole batch | There is one open variant, and 0.3.0's nodes are waited out by the cluster's format |

Porting showed a sixth: no golden file held a service's binding or a resource, so their bytes could have changed with every test passing.
`crates/model/golden/services-0.3.cbor` was written by 0.3.0's types before the first edit.

## The records

The options in this file were weighed on paper. Only those marked as chosen were built.

| Option | Why not |
| --- | --- |
| Keep the enums, and remove the `_` arms | The compiler would find three traps. Everyone would still edit the same 15 files, and every release would stop the last one following |
| Add an open variant beside the old ones | Two ways for good, and the old services would prove nothing about the new way |
| An open variant whose tag and body are the old enum's | It keeps the bytes for free. But a coordinator indexes a resource by its alias and function, which lie in a different place in each body |
| **One open form in memory, written as 0.3.0's variant whenever that reads back equal** | Chosen |

The test of reading back is what makes it safe to give an old service a new setting: the record then no longer fits, is written in the open form,
and the API refuses it until 0.3.0 has left. That holds even if the service states too low a format. The price is a frozen copy of the
queue's and the rate limit's fields in `spelling.rs`, and a test that the services' own still match them.

A kind was first written as an untagged enum, a name or a number. The golden file passed, and the differential suite failed 57 runs: a passed stub
travels as Postcard, which can't read that, and in which its bytes had changed too. A kind is now a variant of an enum in every format, as before, and a test holds a stub's bytes.

Settings are JSON text. A `serde_json::Value` would take several times the memory in a catalog that every node holds, and a typed
cache beside the text would save the reading of about 200 bytes in a queue's turn, which is a SQLite transaction.

We first thought that "never erased" should be fixed by asking the kind's service. But a node must decide it for kinds that it has never heard of, and
the wrong answer the other way loses data. So it follows from the number alone, and the conformance test's failover catches a service whose objects lie outside any resource.

## The trait

| Option | Why not |
| --- | --- |
| A crate for each service, as the review advised | KV, R2 and D1 share tables, and all share the wire helpers, which would have become a public crate. Each service would also edit three manifests |
| Registration at link time (`inventory`) | It saves one line of two, and a list that can be read is worth that |
| A macro that declares the modules too | `cargo fmt` doesn't follow a `mod` inside a macro |
| The API goes on depending on the services | A route needs `Call` and `Draft`, so half of each service would have stayed in the API's crate |
| **The services depend on the API, which gets plain data about them** | Chosen |

Backups, exports and a process's configuration need facts about a service where none is running. So the trait has one static method that returns
a struct, with no defaults, and the methods for a running node have defaults. A request on a binding costs what it did, and also a search of eight
names, one boxed future, and for a queue, rate limit or data point the reading of its settings.

Durable Objects, service bindings and assets stay in the core. They are the call path and the router, and no service answers them.

## The conformance test

A probe could have been a required field of the definition, which the compiler would enforce, but it would ship test code in the program.
It is two files in the service's folder, and the test fails for a listed service that lacks them. Whether a service must keep its mark follows from its
definition and not from its probe, so a probe can't excuse it.

Each binding's class is checked too, since Rust's `worker` crate tells bindings apart by that name ([the bug](bugs/rate-limit-had-no-class.md)).
Analytics Engine's is `AnalyticsEngine`, as stock workerd gives it, and not the `AnalyticsEngineDataset` of the TypeScript types.

Cron's probe is the weakest. A run takes a minute to come, so it checks only that the schedule's object is saved, restored and private. `services::cron` has the runs.
