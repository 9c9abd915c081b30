# An on-sale that stayed down after a cut had healed

On separate machines an on-sale once stayed down for 35 s after a cut. It had never happened on one machine. Was it the cluster or the load tool?

Three nodes of 0.2.1, of 4 cores each, were cut from their stores and coordinator for 20 s, while a client machine of 2 cores offered one shop
1,200 requests a second. A second machine made one hold at the same shop every 2 s with `curl`. One run each; the cut ended at about 28 s.

| Load tool | Its answers a second at 35, 45 and 55 s | Its sockets in TIME_WAIT | `curl` from 30 s on |
| --- | --- | --- | --- |
| 0.2.1's | 75, 188, 308 | 22,000 | Served in 30–100 ms, until 62 s |
| With connections shared out by function, and no node blamed for one slow function (`f19b64a`) | 252, 130, 148 | 20,000 | Served in 20–40 ms |
| Also resetting the connections that it closes | 1, 1,197, 1,667 | Under 100 | 11 of 13 timed out or got 503 |

**It was the tool.** An attempt that times out closes its connection, which then keeps its port for a minute. The client's two cores
were full, and 71% of the profile was the kernel looking for a free port in `connect`. So attempts timed out inside the client, and used
up more ports. Linux reuses such ports on loopback, which is why one machine never showed it.

Our first guess was the balancer, which took a node out of use for any timeout. That was a fault too, but mending it changed nothing here.

**The tool had been shielding the cluster.** Once the 24,000 waiting buyers really arrived, 0.2.1 needed about 15 s to answer at the offered
rate again, and was still refusing or delaying a new buyer 25 s after the cut.

The [door's queues](admission.md) now let new buyers take turns with those who are retrying, and spread the retries out. We stopped the store for 30 s under 400 requests
a second, with three nodes on three cores of a busy machine, once for each build. Before (ea80298), new requests still needed retries when the run ended 17 s
later. After (eaf1cda), none did from the second second on. The price is that buyers who were refused late in the outage waited up to 24 s.
