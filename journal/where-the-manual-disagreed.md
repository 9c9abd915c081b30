# Where the manual disagreed with itself

A model reader listed the manual's promises at 2a23c7f, and found 28 pairs that contradict each other. Where the way out was to weaken a promise, we fixed the system or listed a bug.

| Pair | Outcome |
| --- | --- |
| "Did not run", but `create()` may have. A Hyperdrive change holds for the next transaction, but not on MySQL | The system is fixed |
| No write is lost, but some swaps go unnoticed. Sockets that stay open miss nothing, but not in facets. Ready nodes serve, but not with a defect. Limits keep tenants apart, but not all are shared. One right clock suffices, or most | Bugs. The known issues say what is left of each |
| At most 15 s, but 30 s in an overload and more for many facets. A hand-over that loses its leader takes under 1 s, but not always | Bugs, and listed. The promises stand |
| With no coordinator no call fails, but an R2 put after a half-done deletion needs one | A bug, and listed |
| After damage all else serves on, but a bad last segment bars all of a dead node's shards | Both hold: nobody can tell which shards that segment had, so all need it |
| A missing segment never gives an old state, but one loss can't be seen | The second is a store that loses a put which it acknowledged, outside what Saved assumes |
| Absence is never evidence, but an empty bucket founds a cluster | Both hold. That cluster has no tenants, so it serves nobody's object as empty |
| An `.overloaded` call has not run, or perhaps has | Both hold. The node's refusals have not, but workerd sets the same flag, so users are told "perhaps" |
| Two failures of mail share a code | Both hold. The code is Cloudflare's, and the text tells them apart |
| A failover takes 5 s, or 4 to 6. A crowd is spread in 3 s, or over 8 | They describe different loads |
| Order on a passed stub; a service's 503; when a stopping node is unready; when a request is forwarded; which code serves with no store; whom a sale moves | The manual left a detail out, and now has it |
| An unsupported kind of model throws, unless the operator maps its name | Not settled. The node can't tell a name's kind |
| Put a file back and the cluster recovers, but not for a tail's segment | The system is [fixed](bugs/put-back-segment-mends-no-object.md), but for cases that are listed |
| `--keep` counts sound backups, or all | Sound ones, as its help now says |
| No file gets a second content, but claims and vouchers do | Not settled |

The rewrite of the manual had also dropped promises that still hold and have tests. We put back the probe of racing puts, the import of a write-ahead log, the kinds of Wrangler's config, and that a backup only reads, checks every object, and starts no process until its restore is finished.
