# The console: figures from the nodes themselves

## The problem

An operator must be able to watch a failover with nothing installed but the binary, and through any node, since the one that
serves the page may be the one that dies.

## Options

None was benchmarked; the choice was made on what each would depend on.

| Where the figures come from | Why not |
| --- | --- |
| Prometheus | A second system, and a 15 s scrape hides a 4 s failover |
| The coordinator, by way of lease renewals | It makes the one message that must never be late heavier, and goes dark when it is needed most |
| The browser, from counters | Empty plots on opening, just after the incident |
| **A five-minute ring in each node, gathered on demand** | Chosen. A dead node takes its past with it. |

The ring is filled by parsing the node's own Prometheus text once a second. That adds nothing to a request, and the two views
can't disagree. The shard map and the figures are separate requests, so that a paused node, which costs the figures a one-second
time limit, doesn't slow the map.

The hottest objects cost a call one increment, under a lock that it already holds. The walk over open objects happens only while
someone is looking.

## A badge that can be believed

The first badge showed only the leader's view of leases. That is the wrong question. Leases hold while the bucket hangs and
while most requests fail, and a dead node leaves the leader's view after four seconds, so one survivor of three was "all nodes
serving". Now green needs fresh evidence from three separate requests: the leader's map, the nodes' own figures, and the roster.
An answer that is late counts as bad news and is not shown as current.

Something has to remember who ought to be there. These were weighed, and only the last was built.

| Where the dead are remembered | Why not |
| --- | --- |
| The page | A reload forgets them, and the page is usually opened after the death |
| The leader's state | It changes a stored format for a display, knows no standby, and is gone with the coordinators |
| **A small file for each process, in the bucket** | Chosen. It costs a put and a listing at each start, and an open console lists it once a second, which also tests an idle cluster's bucket. A machine that dies for good must be forgotten by hand |

A `function` label on the request counter would put every function's series on every node, since any node takes any request, and
each node renders its series once a second. So only failures are counted by function, and CPU, which a node has only for what it runs.

"Time to save a write" was one put. A checkout waits for several in a row, so the plot now times whole requests by their method.

Clicks were lost because each redraw replaced the row between press and release. Tables are now changed in place, and keep their
order under the pointer.

## Tenants' text

Object names are a tenant's to choose, and the page holds the operator's token. Strings only ever become text nodes, and the
page's policy turns on Trusted Types with no policy allowed, so a later `innerHTML` would throw. The browser test keeps an object
named `<img src=x onerror=alert(1)>` among the hottest.

## What went wrong

The first hot list showed ids and no names: opening an object took the name out of its grant. The browser test found that.
