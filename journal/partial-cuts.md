# Partial cuts

## The problem

On separate machines, 0.2.1 stalled objects for as long as a cut lasted when three nodes of five lost the store, when the nodes were split two and three, and when two lost only each
other. `/ready` said 200 throughout. `testing/sim/tests/cuts.rs` showed the same for all seven kinds of cut that it first had: calls were still failing after 24 s, on every seed.

Each had a rule in its way. A stalled log counted only while most nodes' logs were well, though the leader's own put already tells the store's fault from the nodes'. A node was emptied
only on the word of two of its three neighbours on a ring, within its region, and only a third of the fleet could be. And emptying a node did nothing for the requests that entered at it.

## Options

| Way | Verdict |
| --- | --- |
| Relay calls through a third node | Moves nothing and needs no load balancer. But in a clean split no node reaches both sides, so it can't be the only way |
| Relay through a coordinator | Covers a split, by sending half of the cluster's calls through the process that must stay responsive |
| **Drain one end of every link that is down, and make that end say that it is not ready** | Chosen, in da8fbaa. Only this was built |

The price is capacity, and it is highest between regions: if a call can't cross between two of three, one whole region is drained, where a relay through the third would do.
That is the case for adding a relay later. It would sit below this rule, which would then see fewer links down. A drained node does [forward whole requests](bugs/node-cut-from-one-peer.md) to nodes that serve.

## How the leader learns of a cut

All nodes pinging all is 600 pings a second for each of 300 nodes, more than their requests. A ring misses most pairs. Failed calls miss a link that drops packets. So a node pings its ring, and
any peer that a call has waited on for 0.25 s. That also gives callers a way to ask whether a peer is answering.

Those reports are a sample. Acting on a sample would drain a called owner, then its heir, and so on through a region, three seconds at a time. So the leader first asks the nodes at the ends of a reported link to
try every peer, and waits 3.2 s. Then it takes the node with the most links down until none is left, which picks the smaller of two sides. One node that several can't reach needs no such wait.

A slow network must not look like a cut, or this would drain nearly everything. A node allows a peer twice its neighbours' usual round trip on top of three missed pings, the leader ignores links
of nodes that are late themselves, and it never drains over two thirds of the fleet.

## Result

The time until every call through a ready node is answered within 0.5 s, over 12 seeds, with links that hold, drop or refuse. The simulated load balancer heeds readiness at once.

| Cut | Time |
| --- | --- |
| One node of 5 or 20 from its peers | 2.9–3.4 s |
| Two nodes of 5 or 20 from each other | Up to 5.9 s |
| Split 2 and 3, 2 and 2, 8 and 12, or 1, 2 and 2 | 5.4–6.0 s |
| Two regions, of two or of three | 5.5–6.2 s |
| Three of five from the store, with or without the other two | 5.8–6.4 s |
| Three of five from everything, or from all but each other | 5.7–6.1 s |
| The leader and two nodes from the standbys and three | 5.8–6.1 s |

On real processes (`faults::cuts`, a debug build, one run each at a load average of 30 to 55 on 32 cores) the longest stalls were 6.5 s for three of five without the store, 6.2 s for the split and
5.7 s for the pair. At a load average of 150 to 170, the first two missed the 8 s, with 10.2 and 8.6 s. Their verdicts came as soon, and the rest was the heirs' backlog and a slow release.

## What we got wrong

- The last row was 10 s at first. The three nodes came to the new leader from a silence, which made the fleet look slow. A node that finds a new leader at once now shows only that the old one was at fault.
- Without the rule about most nodes' logs, a leader that took over just as an outage of the store ended sealed the nodes that were slow to notice. It had never seen the outage. It now gives them the same time as one that had.
- On real processes a drained node couldn't release in time, was sealed, joined again and was ready for a second, still cut off. It now stays out until the cut heals.

## The rolling restart

A rolling restart on separate machines had stalled for 2.6 s, and the simulation's did not: it paused for a second after each process, and had three coordinators that came back at once. With no pauses, one
coordinator and two seconds for each start it stalled for 2.65 s. The coordinator stopped while the last node was being filled, and shards that had just been released had no owner until it was back.
Since 9b1167f a stopping leader recalls nothing more and lets the moves end, and the stall is 0.4 s. We have not confirmed that this was the cause on those machines.
