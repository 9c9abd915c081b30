# Journal

One file for each design decision: the problem, the options that were tried, their figures, and what failed. An entry describes the code as it was then, and
a later one may overturn it. The [internals](../docs/internals/README.md) describe it as it is.

[bugs/](bugs) has one file for each bug that was traced, with its cause and its test. [Known issues](../docs/known-issues.md) lists those that are open.

## Storage

- [One fenced log for each node, and one for each coordinator term](fenced-log.md)
- [What a segment holds, and when it is sent](batching-and-differences.md)
- [What a node keeps in the bucket](storage-layout.md)
- [Absence is never evidence](absence.md)
- [What allows each deletion, and each empty object](what-allows-a-deletion.md)
- [Fewer puts: a writer that adapts, and scribes](scribes.md)
- [A save in one round trip](one-round-trip.md)
- [Followers: confirming on disks](followers.md), and [under real losses of power](followers-and-power.md)
- [One put for a write through two objects](one-put.md)
- [Restoring 6,000 objects at once](restoring-thousands.md)
- [Serving a large object while its pages arrive](pages-on-demand.md)
- [A cold object costs eight bytes](cold-objects.md)
- [What a long queue's memory was](memory-under-heavy-writes.md)

## Stores, backups and upgrades

- [A replicated store](a-replicated-store.md)
- [Services that the store's client depends on](names-and-keys.md)
- [Telling a bucket from its copy](cluster-identity.md)
- [A store that is swapped](swapped-stores.md)
- [Telling two lines of history apart](descent.md)
- [Stores that are set up to lose data, or to grow for ever](unfit-stores.md)
- [Waiting for an objection](waiting-for-an-objection.md)
- [A backup follows saved records, and restores as a cluster with no past](backups.md)
- [A backup is put back while what was lost is still barred](putting-back.md)
- [Going back in time](history.md)
- [What came of the leads on the operator's tools](leads-on-the-tools.md)
- [One format number for the cluster](cluster-format.md)
- [What 0.3.0, 0.4.0 and 0.5.0 changed](what-each-release-changed.md)
- [Rotating the cluster's secret](rotating-the-secret.md)

## Leases and failover

- [Leases for reads, seals for writes](leases.md)
- [Showing a node with no lease that it is current](vouchers.md)
- [Partial cuts](partial-cuts.md)
- [Slow is not dead](slow-is-not-dead.md)
- [Judging a node by its work](judging-by-work.md)
- [Where a failover's seconds go](failover-time.md)
- [A failover at peak](failover-at-peak.md)
- [Settling a log while its lease runs out](settling-ahead.md)
- [A crash whose lease is not waited out](proved-deaths.md)
- [Warm standbys, and a log that uploads can't starve](warm-standbys.md)

## Placement

- [Balancing by weight, over few groups a node](balancing.md)
- [Whole groups, balanced by measured CPU](whole-groups.md)
- [How many groups, and starts in turn](group-size.md)
- [Placing by demand](placing-by-demand.md)
- [A controller that goes by delay](the-controller.md)
- [Which rules pay on uneven machines](uneven-machines.md)

## Overload and sales

- [Admission by processor use](admission.md)
- [The signal of delay](the-signal-of-delay.md)
- [Work behind answers](work-behind-answers.md)
- [Where a handler runs](where-a-handler-runs.md)
- [No collapse](no-collapse.md)
- [A swamped object](a-swamped-object.md)
- [Waiting costs no place](waiting-costs-no-place.md)
- [One event](one-event.md)
- [A spike's first seconds](a-spikes-first-seconds.md)
- [A slow object with impatient callers](busy-objects.md)
- [Pacing calls for each process](pacing-a-process.md)
- [An on-sale that stayed down after a cut had healed](load-after-an-outage.md)
- [One queue for overload, and credit between nodes](one-queue.md)
- [A kill in the opening, and what moves cost a sale](a-kill-in-the-opening.md)
- [Retries after an outage](retries-after-an-outage.md)

## Objects

- [Capturing commits from stock workerd](capturing-commits.md)
- [Streams that stay inside a process](streams-inside-a-process.md)
- [Taking an object out of a live process](handing-over-objects.md)
- [One hand-over, with one deadline](one-hand-over.md)
- [An object's pending work](pending-work.md)
- [Which calls a hand-over may hold](awaited-calls.md)
- [Objects that leave one by one](leaving-one-by-one.md)
- [Shards that leave at once](shards-leave-at-once.md), and [the objects that stay behind](stragglers.md)
- [Posting grants](posting-grants.md)
- [Alarms that end their process](alarms-that-end-their-process.md)

## Calls and sockets

- [What a stub is, and how the node reaches into an object](stubs-in-javascript.md)
- [Relaying calls](relaying-calls.md)
- [Calls that may be repeated](retryable.md)
- [Piping one call's body into another](piping-between-calls.md)
- [Native calls, and steering requests to their objects](native-calls.md)
- [A plain call as one frame each way](one-frame-each-way.md)
- [Twenty thousand sockets on a node](holding-sockets.md)
- [WebSockets that outlive their object's process](sockets-that-move.md)
- [Broadcasts](broadcasts.md)

## Processes

- [Starting and confining workerd](sandbox.md)
- [Which of the manual's warnings hide an unsafe default](warnings-and-defaults.md)
- [Outbound traffic from a process with no network](outbound.md)
- [Granting a private network to one tenant](granting-networks.md)
- [Supervising functions](supervising-functions.md)
- [One pool of processes](one-pool.md)
- [One memory budget for every kind of process](memory-budget.md)
- [Placing objects in processes by what they use](placing-by-use.md)
- [Which request did that?](loops-and-exceptions.md)
- [Wiring a node's parts](wiring-a-node.md)

## Services

- [The services are SQLite databases that Rust runs as objects](native-objects.md)
- [KV and R2 are one table, in 16 partitions, with a ledger of files](kv-and-r2-tables.md)
- [Large bodies in their tenant's region](bodies-in-regions.md)
- [A queue is one object, and work is leased to whoever runs it](queues-and-crons.md)
- [D1 runs in the sandbox, not in the node](d1-in-the-sandbox.md)
- [Workflows are rows in 32 objects, with an engine of our own](workflows.md)
- [A database has one pool in the whole cluster](hyperdrive.md)
- [Models and mail come from the operator's servers](ai-and-email.md)
- [A service is one folder, and the core carries its records unread](one-way-to-add-a-service.md)
- [R2's S3 API is a front on the binding's calls, and its rules run in the partitions](r2-outside-a-worker.md)
- [A secrets store is one object, with a number in the catalog](secrets-store.md)
- [Workers Cache](workers-cache.md)
- [Images in a process of their own](images.md)
- [Loaded Workers run in their function's process, with no glue](worker-loader.md)
- [A dispatched script is a function with a colon in its name](dispatch-namespaces.md)

## Deploying and operating

- [Deploys: one transaction, and files that the catalog can prove dead](deploys.md)
- [Domains, routes and origins](domains-and-origins.md)
- [Projects for `cf`](cf.md)
- [Static assets: in the node, and in packs](static-assets.md)
- [What Cloudflare's edge does, and workerd doesn't](standing-in-for-the-edge.md)
- [A field that nothing reads is a warning](unread-fields.md)
- [The console: figures from the nodes themselves](console.md)
- [Stored logs](stored-logs.md)
- [Usage is kept as running totals, and a quota's verdict in the catalog](usage.md)
- [Automatic certificates](automatic-certificates.md)
- [A host for each version](previews.md)
- [Moving a tenant to another region](moving-a-tenant.md)
- [An image and a manifest](containers.md)
- [Compressing answers without holding them back](compressed-answers.md)
- [Whether a sale has room](room-for-a-sale.md)
- [Listing objects, importing keys, and a node that is starting](listing-and-importing.md)
- [Trying to break access, pacing, trust, certificates and history](testing-new-mechanisms.md)
- [A manual for tasks](the-manual.md)
- [An operator's week, with only the manual](an-operators-week.md)
- [Where the manual disagreed with itself](where-the-manual-disagreed.md)

## Speed

- [Benchmarking against the peer](benchmarking.md)
- [Figures of 0.3.0 to 0.5.0](earlier-figures.md)
- [Where the time goes: the main job's tables](where-the-time-goes.md)
- [Timers in the product](timers.md)
- [The baseline for speed work](baseline.md)
- [Fewer wake-ups, and fewer small pages](fewer-wake-ups.md)
- [What is left at the peak](at-the-peak.md)
- [Where the on-sale's time goes](on-sale-profile.md)
- [Many quiet functions: what a request costs, and what it could](many-tenants.md)
- [Cold processes: huge pages, or fewer processes](huge-pages.md)
- [A tenant's quiet functions in one process](sharing-processes.md)
- [Running a quiet function in one place](running-together.md)
- [Figures of the builds that ran requests together](figures-with-requests-together.md)
- [Shortening the path that stays apart](the-path-apart.md)
- [The busiest functions set the fleet's p99](busy-processes.md)
- [The node's share of a request](the-nodes-share.md)
- [workerd's share of a request](workerds-share.md)
- [What a quiet process costs](quiet-processes.md)
- [Can a request be much cheaper?](cheaper-requests.md)
- [The lower peak on three nodes](the-lower-peak.md)
- [Where the services were quick, and where slow](services-speed.md)
- [One D1 database, service bindings and other calls](sharing-a-d1-turn.md)

## Many machines

- [Three runs on 277 machines](scale.md)
- [One region of 100 machines](one-region.md)
- [A thousand nodes, and the way past them](a-thousand-nodes.md)
- [Three regions of 100 machines](three-regions.md)
- [The table at full size](the-full-size-table.md)
- [Old and new on one fleet](old-and-new-on-one-fleet.md)
- [The last table at full size](the-last-table.md)

## Testing

- [A simulation with its own executor](simulation.md)
- [Checking histories](checking-histories.md)
- [Auditing the promises](audit.md)
- [Fuzzing, and rules that cost too much](fuzzing.md)
- [A second reading of storage, services and objects](second-reading.md)
- [Running the whole suite in 15 minutes](test-suite-time.md)
- [Making the suite dependable](a-dependable-suite.md)
- [The last check of the promises](final-check.md)
- [Trying to break the first changes after 0.5.0](testing-the-growth.md)
- [Work that was set aside](set-aside.md)
- [Checking the fixes that followed 2a23c7f](checking-the-fixes.md)
- [The last check after 0.5.0](the-last-check.md)
