# What 0.3.0, 0.4.0 and 0.5.0 changed

Each release's gains, fixes and costs, as they were written at the time. [The changelog](../CHANGELOG.md) has the steps for upgrading, and what each broke. In 0.5.0, what is marked † is whole only from format 4. Release 0.4.0 is commit 2a23c7f, and 0.5.0 is 6313473.

## 0.5.0

### Lost data, fixed

| Fix | Cost |
| --- | --- |
| A control bucket that has gone back in time no longer empties moved objects. The leader follows the nodes' files, the sweep keeps them, and `verify` and `status` say so | A small put for each adoption, and a listing of each bucket when the whole cluster starts |
| `accept-loss` uses what an older copy of a log bucket has, and reads a backup before it gives anything up | It reads the backup twice |
| `verify` says when a retired log bucket can be removed. Its folders don't show that | |
| Sending one upload twice no longer deletes a renamed class | See the changelog |
| The memory budget's kills use none of an alarm's, a batch's or a cron run's retries | Work that never fits is tried for as long |
| Mail gets 250 only once its handler's `waitUntil` work has ended, and 451 if a forward failed that it neither awaited nor followed with a good one | Up to 30 s |
| An object from a UTF-16 file keeps its alarms | |
| A backup has the code of a function whose history is damaged, and a deploy mends one that has lost both † | Unused assets are copied too |
| `revert` overwrites no other function's class. A drill doesn't pass for its original | See the changelog |
| A wrong store that comes and goes, a copy that is a moment old, and a start or a waking on an old copy lose no confirmed write | **A write to a store under 5 ms away takes one more round trip,** since each put is read back: [about 1 ms, and up to twice the p99](checking-the-fixes.md#what-the-fixes-cost-the-main-job). So do bodies, packs and a first write after a rest, on any store but Amazon's. A process that may have met a copy first waits 3 s. A store that loses a live node's last put stalls for a minute |
| A deposed owner confirms nothing on a store that ignores conditions and denies files | One put for each log |
| `backup --keep` deletes a backup only if a kept one is known to descend from it, and none while data of no tenant is damaged. It keeps, and names, the last backup before a new log bucket, and that of a stopped cluster which has started again | Up to 3 s for each backup, and 8 s more if the cluster is stopped |
| A cluster refuses to restart on a copy that lacks a node's last slot in the control bucket, also after an earlier `accept-copy` | A busy node overwrites a small file up to 50 times a second. After `accept-copy`, every shard waits for every log bucket |
| Wrangler's R2 keys keep a `?`. Deleting `q?1` deleted `q` | |
| A namespace is erased only on the record of its deletion, so an old control bucket erases no newer one | See the changelog |
| A leader on an old control bucket finds later log buckets | A few reads for each new leader, and a put to each bucket for each sweep |
| `accept-loss` uses an older copy of a log bucket for shards that have left it | While an object is barred, dead nodes' files are kept |
| `verify`, `backup` and `export` refuse an accepted copy while a log bucket is down | |
| An old data folder doesn't lead a copy that has served back to a log bucket, and a restart follows no file that was passed over | `accept-copy` takes 2 s more. After it, start the nodes before the coordinators |

### Wrong answers and cut work, fixed

| Fix | Cost |
| --- | --- |
| Deploys, drains and moves let through the calls that promised work needs, and wait for running alarms † | A deploy can take 42 s, and a planned move 17 s more while its objects serve. A function that objects call by a service binding has one more process on a node. [The main job's cost](awaited-calls.md#on-the-main-job) did not change measurably |
| A backlog, one blocked object or thousands of idle rooms no longer get a process killed in a hand-over | One that loops is killed after up to 12 s, not 3 |
| A socket that stays open through a hand-over has missed no message | Where the node can't tell, it closes the socket with 1012 |
| A class or instance behind a Proxy gets none of the node's orders, is not bypassed, and doesn't answer for another. A later transaction doesn't reorder calls | |
| No service says that a call did not run once any part of it may have | A read that was cut off and then refused gives 503, not 429 |
| A terminated or restarted Workflow run is stopped before any rollback or new run † | `terminate()` and `delete()` wait for that. A node with runs that is cut from its peers gives its lease up |
| A Workflow's race has the same winner in a replay. A drain cuts no parallel step. Waits end neither early nor late for a pause, and `status()` has `rollback` | Code that skips saved steps adds up to 6 s to a replay |
| Through Hyperdrive, a prepared statement fails after a migration as on a direct connection | A round trip at its first use in each transaction |
| No transaction begins on a changed or deleted Hyperdrive config, and no session inherits another's role or seed | MySQL connections are not reused, which about doubles a burst's time. An update takes 1.25 s longer |
| A long D1 import is not reported as failed when it commits †. A `PRAGMA` no longer breaks a schema that uses `LIKE` | |
| A renewed KV key doesn't read as missing in a failover | That read waits |
| A cron run's entrypoints finish their work, and a drain waits for a quiet queue's batch | Up to 30 s |
| The cache serves no damaged file, and a failed `put` removes the old entry if any node can reach it | Such a put takes up to 5 s |
| Overlapping changes put no untried version live. A model gets a schema's properties in order | A second trial start |
| A client that leaves with no Close frame loses no message to a busy process, or to a ping of its own | |
| A deploy or a move waits for the timers of an object whose clients have left, of facets and of old dates. It runs `[onHibernate]`, and delivers close events. One slow client closes only its own socket | About 1 s more of stall. The hook runs again after each call that reaches its object meanwhile. Where work must be cut, sockets close |
| Messages that a batch has acknowledged don't come again when it breaks a limit | The node is told of each `ack()` |
| A replay waits for a race's winner, and a late attempt never overlaps its rollback. The node's own kills fail no instance | A replay can wait 60 s |
| An unawaited `fetch` from a default export, object or class, survives another client's leaving | An async context for each request of a function with objects |
| The retry of a D1 import whose client left or fell silent joins it, or is refused once if it has committed. Of two that overlap, only one is told that it succeeded | Five small writes, and one more poll |
| A Hyperdrive session that chains transactions is closed when its config's login changes. A KV key has the last second of its TTL | A message that may end a transaction and go on is then not run |
| A cache `put` through a deposed node removes its heir's entry once the cut ends | |
| A drain finishes the API's requests, imports and exports | It can take longer, within the same limit |
| A leaving object starts one more alarm for `waitUntil` work that may be waiting for it, unless its alarms call `waitUntil` too | Its callers stall for up to 4 s |
| An alarm that a move has paused can be read, deleted and set again | Each such change shows as one uncaught exception |
| A backlog in its process doesn't use up the time that an object's timers get in a hand-over | Callers of an object with endless timers wait up to 3 s longer there |

### Other fixes

- A tenant's API reads can't depose a node or fill its memory. They [wait for a share](../docs/limits.md), and a Workflow's description of over about 70 MB is refused. The mail port has shares too.
- Many sleeps no longer hang a tenant's Workflows, and a step inside a rollback runs.
- A service's call waits 28 s for an owner, not 10. D1's cut reads and waiting queries go on to the heir, and wide tables and large rows export.
- Abandoned queries count toward Hyperdrive's limit, and idle MySQL sessions give way.
- A failover in a jurisdiction doesn't wait for a node that has lost the store, and a lost region keeps no other's node unready.
- `verify` names lost keys. `restore` takes a lost bucket's address. Damage doesn't make each backup a full one. Large values go home after a failover †.
- `revert` takes long metadata and namesakes, and `import` takes generated columns with mathematics.
- A function dated before 2022-11-30 can take mail. A deploy finds a `queue` handler beside a field that needs a request; upload such a function again.
- No node downloads the data of a jurisdiction that it is outside of. `--allow-outbound TENANT-ID=CIDR` opens a private network to one tenant.
- Sorts and large transactions count toward a tenant's [share of the disk](../docs/limits.md), and are refused past it. Connections that ask for no function give way.
- A log bucket that is down stalls only the objects that need it, and a failover passes its nodes by. A node that has lost the store gets code from its peers.
- An object with 20,000 facets fails over within 15 s †. One unanswered delete no longer holds a node's moves.
- Backups finish on narrow and distant links. A restored cluster takes a log bucket that has a stray file. `export` leaves out only the keys whose bodies are lost.
- The console shows every outage that `status` does, hung functions and uncaught exceptions. `requests_total` counts a request that its client leaves after 5 s as an error. `doctor` fails for a node that has not joined.
- A cluster that is short of memory recovers. On a full node an object can lose its instance after one idle second, and heirs warm processes only under 69% of the budget. A node that can start nothing fails `/ready` while others do better.
- A dead node's segment that is put back mends its objects. Its files stay until then, or until the loss is accepted. A large put survives a lost answer.
- A D1 scan that waits for a restore no longer undoes it. A write that the disk's share refuses no longer ends its process.
- A mail handler that races a good forward against a dead one gets 250. A drain's line for cut work names queues' batches.
- Workflows' shared process may take three times its heap and 256 MB, which is 1.8 GB by default. A step dated before 2022-11-30 can return a stream.
- Hyperdrive greets a driver as MariaDB when its function's databases are that. MySQL's `result.info` is whole. For both, run `wrangler hyperdrive update` once on each MySQL or MariaDB config †. A Postgres statement whose `Parse` failed is no longer run.

## 0.4.0

### Gains over 0.3.0

- **New services:** [Workflows](../docs/workflows.md), [Hyperdrive](../docs/hyperdrive.md) for Postgres and MySQL, [Workers AI](../docs/ai.md) for text and embeddings, and [email](../docs/email.md).
- **Hibernatable [WebSockets stay open](../docs/websockets.md)** through deploys, drains and other moves, and through the failover of a sleeping object.
- **Sales open sooner.** A crowd's objects are spread over the region in one step, and [`leasehold sale`](../docs/sales.md) spreads and warms them beforehand. A node holds a burst
  while its clients stay, and its renewals go ahead of tenants' requests.
- **More writes for each core.** With many tenants, the peak is [1.4 times as high](earlier-figures.md#many-tenants). A write through two objects of one node waits for one put, so
  it takes 0.4 of the time on a slow store.
- One D1 database serves [four times the reads](earlier-figures.md#calls-and-services), and `fetch` on a service binding has 1.7 times the rate.
- Deploys, moves and drains wait for an object's [pending work](../docs/internals/objects.md#pending-work), such as `waitUntil` or a running `webSocketClose`, and log what they must cut. A process with seconds of calls queued [can still lose it](bugs/backlog-cuts-pending-work.md).
- `accept-loss` accounts for shards that move while it runs, and fails with the reason when it needs a bucket that is gone.
- A [cold object](../docs/scale.md#cold-objects) takes about 10 bytes of memory in place of 300, and an open one about 110 KB less.
- A crowd of retries no longer takes all the time of a node whose lease has lapsed, which could keep a restarted cluster down for over a minute.
- A standby takes over as quickly with a large catalog as with a small one. There are enough groups for 1,000 nodes, and each region's first 480 tenants get their own.
- A node that can't start processes, gets no large answer from the store, or runs only for moments hands its shards over.
- A backup rebuilds only the objects in new packs, goes on without a log bucket that is down, and works with Object Lock.

### Costs

[The figures](earlier-figures.md) have the runs behind these figures.

- **Reads are slower in a process that has many writes through two objects,** since they wait for the put too. On a store with 20 ms added, one busy shop's median read went from 2.5 to 23 ms.
- **Three operations had lower rates, for causes that we have not found:** a stateless request (0.8 of 0.3.0's), RPC to one object (0.8) and a D1 insert (0.7). The machine was noisy.
- On any store but Amazon's, [each put has a second request](../docs/internals/buckets.md#anchors): a small get, or a short listing if the store is 5 ms away or more. Some providers price a listing as a put.
- A bucket that loses several files in `anchors/` can be taken for an old copy, which stalls writes.
- A drain or a move can take 30 s longer, for pending work. With payments in `waitUntil`, a sale's spreading [took about 20 s in place of 1](final-check.md#finds), and buyers waited up to 5 s.
- An idle object is put to sleep up to 1.5 s later.
- A refused client that returns no longer keeps its place in the queue.

### Lost writes and wrong answers, fixed

- A store that came back empty, or as an old copy, took writes that were then lost. That is now an outage, with [two exceptions](../docs/known-issues.md). So is a gateway's 404.
- A stream could tell of a write that was then undone: one to an entrypoint from `ctx.exports`, KV, R2, the cache or `fetch`, or a facet's `WritableStream`.
- A `storage.transaction()` that deleted or cloned a facet could be saved in part. At an old compatibility date, `ctx.abort()` could undo an awaited `deleteAll()`.
- A node that was cut off could start old code through a service binding, a `fetch` within a zone or a cron run, or when the store's listing was late.
- `revert` overwrote a namespace that had taken over the name since the backup. `restore --number` served tenants that a later backup shows as deleted or suspended.
- Keys expired early on a node that shared a wrong clock with its store. One other node with the right time now prevents that.
- A `fetch` on a stub that nobody awaited could be lost on its way to a slow object.
- Restored objects' state stayed in the control bucket. It is now copied to the owner's log bucket, and so reaches its jurisdiction.

### Other fixes

- A bulk deploy no longer starves the leader's log, and a store that fails many requests no longer gets a healthy node deposed after 2 s.
- A restored bucket may take the original's address while the original's processes still run.
- An object's backlog of socket messages is no longer taken for a loop.
- Certificates are found in subfolders, as certbot keeps them. A trusted self-signed certificate works for the store, the collector, the API, `fetch` and `connect()`.
- An upload's unknown fields, uncalled handlers and skipped rules are named in a warning. A deploy mends damaged assets.
- D1 loads dumps from current `sqlite3`, and an import's error names its line.
- Rust's `worker` crate finds a rate limit binding.
- Half an emoji no longer drops a log record or fails a KV bulk file. Records that a collector rejects count as dropped.
- `leasehold deploy` works in a project whose `.env` has a Cloudflare global key. `leasehold dev` no longer moves objects when its machine is busy.

## 0.3.0

### Gains

- [`leasehold backup`, `restore` and `revert`](../docs/backups.md) work on a running cluster. `verify` and `export` cover KV values and R2 bodies.
- In a region of 12 nodes or more, [scribes](../docs/internals/scribes.md) save many nodes' writes together, in about a tenth of the puts.
- Nodes are balanced by measured CPU and memory, and a large cluster gives each new tenant its own group.
- A [large object](../docs/internals/large-objects.md) serves while its pages arrive from the bucket.
- A network cut no longer stalls objects for as long as it lasts. In an overloaded fleet a dead node has heirs in about 5 s, where it took up to 30.
- Under overload a node shares its turns among tenants. One tenant can no longer use up its connections, name lookups or buffers.
- Origins, rate limit bindings, version overrides, store keys that renew, S3 Express buckets, logged exceptions, and logs to an OpenTelemetry collector.
- A binding that Leasehold lacks deploys with a warning, and throws when it is used.

### Lost writes and wrong answers, fixed

- A deploy, drain or reset could empty an object that called `deleteAll()` and wrote again. A database whose only content was a view was not saved.
- A missing control file, a blank listing or a stray 404 could erase objects or the whole cluster. A gateway's redirect was taken for a saved put.
- A log that had lost its end gave old data. A store that stopped honouring `If-None-Match` let a deposed node confirm a write.
- A response, socket or stream could tell of a write that a reset undid. A cut upload was saved as whole.
- Nodes that were cut off could run old code, or serve a suspended tenant. A cron run could overlap its repeat.
- A cluster on a copy of the bucket could take over the original's processes and log buckets.
- `accept-loss` could serve a state that never existed. An import that was given up could land after its repeat.
- D1 ignored `PRAGMA foreign_keys=OFF`, so rebuilding a table deleted its children. Some exports didn't load again.
- The cache didn't heed every `private`, `Vary`, `cf.cacheKey` and `If-Range`.
- Nodes outside a jurisdiction read its data. Tails and D1's transfer URLs outlived their token. A new Worker with `workers_dev` off was public for a moment.
- OpenNext sent the tenant's token to Cloudflare. `leasehold deploy` and `tenant create` now set `CLOUDFLARE_BASE_URL`.

### Costs

- A D1 database runs one query at a time. With 32 callers it served 856 reads a second, against 2,439 ([method](bugs/d1-burst-taken-for-a-runaway.md)).
- An instance that is reset after a removal, with other changes uncommitted, restarts its process, with the function's other objects there.
- A tenant starts on one node, so a sudden crowd can be refused for the 5 s or so that it takes to spread.
- A deploy may wait 12 s for busy objects, and a node without a lease adds up to 0.1 s to a request.
- A KV write by a tenant that uses `waitUntil` waits for each node that has lately forwarded its requests. A cache `put` to another node takes one more round trip.
- Streamed request bodies pass through JavaScript, and one HTTP/2 upload moves at most 256 KiB a round trip.
- A repeated cron run starts 3.75 s later. A change of limits resets the tenant's objects.
