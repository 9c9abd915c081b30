# A dispatched script is a function with a colon in its name

A script in a namespace needs what a function has: versions, bindings, objects, assets, logs, backups and a sandbox.

| Option | Why not, or why |
| --- | --- |
| Load each script with Worker Loader | It could have no KV, D1 or objects of its own, and one customer's loop would end the dispatcher's process |
| A new kind of record in the catalog | Every reader of functions would need a second path |
| **A function called `namespace:script`** | No host or service binding can spell it, and all else works unchanged. A slash would have split the keys of its assets |

Only the last was built. `get` makes a service binding's stub, and the node adds the namespace from the caller's version.
The cost is a process for each script that is warm, and a place among the tenant's functions.

A tenant's functions share one cache, so a customer's script could have read or replaced the platform's entries. Each script has its own.
Cloudflare's template names a module only by its part's file name, which Wrangler never does, so uploads now accept that.

Outbound Workers and limits for one call are not built. Both need to know which request an outbound call or a stretch of CPU time belongs to, and the node sees only processes.
An outbound Worker is often a guard, so a config that has one is refused.

## Time

Stock workerd has no dispatch namespaces, so it used a service binding inside one process. The method is [Worker Loader's](worker-loader.md#time).

| Median, ms | Stock workerd | Cluster |
| --- | --- | --- |
| An empty request | 0.24–0.31 | 1.3–1.5 |
| 1 MB each way | 3.2–4.0 | 11–15 |
