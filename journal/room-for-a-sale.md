# Whether a sale has room

A sale of 900,000 requests a second was accepted on three cores in the same words as one of 10, and `doctor` said nothing. This only advises, so it can break no invariant.

## Whose cost

| Source | |
| --- | --- |
| `function_cpu_microseconds_total` | It is by function, but leaves out the functions and objects that it calls, and starts again with its node |
| The leader's figures for a group | They cover seconds, and a sale is announced while its tenant is quiet |
| **The tenant's usage** | Saved by the hour, for all nodes, with the whole chain of calls. It doesn't tell a tenant's functions apart |

So the cost is the tenant's, and a tenant whose other functions have most of its traffic gets their cost. The manual says to rehearse first. The busiest hour is taken, since in a quiet one
the starts of processes would pass for the cost of requests.

Usage lacks the nodes' own CPU. [In a traced region](where-the-time-goes.md) the node had 0.54 of a core where handlers and objects had 0.73, which is 42%. Of that entry's 2.2 ms a request on one machine, it is 0.9 ms.
That is a constant, and right only for requests like the shop's. The estimate was not compared with a real sale's use.

## It refuses nothing

Nodes are often added after a sale is announced, and an announcement is what spreads a tenant in time. Refusing one would make a crowd that comes anyway worse off.

Nodes that share processors, as under `leasehold dev`, count them once.

The first form took a node that had yet to report its cores for one with none, and so had no room for 10 requests a second just after a start. It now waits 2 s for the report, and then says that it can't tell.
