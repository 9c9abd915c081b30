# Stored logs

A tenant could not learn why yesterday's request failed. The aim was to keep failures with their console lines, and sampled requests, in the bucket,
for under 3% of the main job. A request there costs about 2,000 µs of CPU, so the budget was 60 µs.

## Getting a request's lines out of workerd

Measured before anything was built: the pinned workerd alone, a handler that makes one RPC to an in-memory object, 4 clients, and the process's CPU time over
4,000 requests after 2,000 of warm-up. Three rounds, in µs a request. Other builds were running, and slowed all of the third round.

| Way | Printing nothing | Two lines | Private memory, MB | Sent, printing nothing |
| --- | --- | --- | --- | --- |
| The pipe alone, as before | 135; 134; 165 | 190; 179; 231 | 55 | |
| `tracing` with `exportLogs`, no spans | 165; 193; 298 | 284; 281; 477 | 60 | Nothing |
| `tracing`, every span | 204; 204; 304 | 368; 276; 543 | 66 | 2.2 KB |
| A tail worker that drops empty events and posts in batches | 230; 210; 321 | 359; 390; 521 | 148 | Nothing |

The cheapest takes half to all of the budget with warm caches, before the node has read anything. All three are also fixed when a process starts, so turning one on
resets objects. And workerd's log records carry the URL but not the ray, which only spans have. In a sale, many requests to one URL overlap.

So the pipe stayed, and the glue says which request printed. It runs the default export's handlers in an `AsyncLocalStorage`, and wraps `console` to put the ray in front.
A request that prints nothing pays for the context and one promise reaction. The node's door already knows each outcome, including those that workerd never sees: overload, a lost node, code that doesn't start.
Since this is always on, sampling can be decided afterwards, and a failed request keeps its lines even with `observability` off. Head sampling inside workerd can't do that.

The price: RPC methods have no handler to wrap, so their lines have an object but no ray. A separate line for the mark was rejected, since it doubles the writes.

## Files

These are by arithmetic, for 300 nodes and 1,000 tenants that all log, saving every 10 s.

| Design | Puts a second | One tenant's files a day | |
| --- | --- | --- | --- |
| Each node writes each tenant's | 30,000 | 2.6 million | Needs a compactor, and its races with searches |
| The audit record's: each node puts its open page again | 30,000 | 43,000 or more | The bytes grow with the square of a page's puts |
| Each node writes one file for all tenants | 30 | 2.6 million to read | Deleting a tenant rewrites everything, and entries leave their region |
| **A keeper for each tenant** | 100 | 8,640 | Chosen. It costs a hop, and senders must hold entries until they are saved |

So the audit record's mechanism didn't fit: it saves before it answers, for few entries. The two share the record envelope and the command's flags.

There is no index. Failures have files of their own, and a ray begins with its minute, so the two commonest searches read little. The rest is a scan with `memmem`
over lowered JSON, which parses only lines that hit. A Bloom filter for each page would still cost a get for each.

## Source maps

They are applied when a search answers, and not when an exception is logged. Otherwise every node would fetch and hold them, just as a function starts to fail. Inside the
version they would have been backed up and deleted for free, but each cold start would load them. So a search's text sees only the bundle's positions.
The look-up is one pass over `mappings` for all the wanted positions, and builds no table, since a tenant chooses the map's size.

## A day's search

We had counted pages, and not parts. A tenant with 83 requests a second over 100 nodes sends 5 million parts a day, of one or two requests each. These barely compress, and each costs
a decoder's set-up. So the keeper compresses short parts again, together, and keeps their ids so that a copy is still known.

| [That day](../docs/internals/logbook.md#speed-and-cost) | MiB | Text in its first line, s |
| --- | --- | --- |
| Parts apart | 1,204 | 13.1; 13.3; 30.8 |
| Parts joined | 309 | 5.5; 7.8; 13.4 |

The two took turns. Other clusters shared the cores in the later runs.

## Failures outside handlers

A model tester found that an exception in `waitUntil` had no ray, so its lines were dropped, and that an unhandled rejection left nothing. Both run in the handler's context, and are now marked.
workerd has no `error` event for a timer's exception. That would need a wrapper on every timer, so it still has no ray.

## Traces

workerd makes the spans and posts them to its node, which shares the collector's bounds and retries with logs. We had hoped for one trace across processes. Tried on the pinned workerd alone:

| Way | Result |
| --- | --- |
| `traceparent` on a socket, or through the debug port | Ignored |
| A call through the debug port | A new trace. An RPC's span names its caller's, but not that one's trace |
| Have the owner rewrite the ids | Not built. It must hold spans until their invocation ends, and export all of them in order to sample afterwards |

So each invocation is a trace, and rays and `jsrpc.caller_span_id` connect them. `isTraced` is true even where sampling leaves a trace out. We saw no span for an object's SQL.
workerd traces the glue too, and an order's URL holds a secret. A list of the orders' hosts missed two, so they now share one domain.
The 642 spans of two runs were read by the official protobuf types (`opentelemetry-proto` 1.46.2), with unknown fields refused. No real collector was run.
