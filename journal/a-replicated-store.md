# A replicated store

One MinIO is a single point of failure. A model tester of 0.3.0 tried four stores that replicate, and only Ceph kept the fence's condition and recovered by itself. docs/internals/buckets.md has the verdicts on the others, from that trial.
Its OSDs were in memory, so it never restarted one. Since then the write path has gained looks and listings, which no Ceph had met.

## The command

| Way | Verdict |
| --- | --- |
| Make the testbed's store a trait, and run the whole fault suite on Ceph | Not built. Many tests reach into MinIO's folders and metrics, and their limits of 5 s can't hold when Ceph takes half a minute to notice a silent OSD |
| **One long trial, whose store proxy sends each request to the next of three gateways** | Chosen. The proxy could already divert requests, and two puts of one key then meet at different gateways, which is where distributed MinIO failed |

OSDs keep BlueStore files, so they can be killed and started again. The hardest fault freezes a gateway with an owner's puts in it, kills the owner, and wakes the gateway after the seal.
The command judges answers, and only reports times.

## Runs

The first run stalled for good at the leader's kill, with every process saying that its bucket had been swapped. It had: the testbed's way of finding the leader ends any diversion, so all requests went to an empty MinIO.
The command now kills every coordinator.

The second checked 173,233 calls, with no violation. It was a debug build of 862acea, with Ceph's files in memory, on a machine whose load average was 200, so its times say little.
A killed gateway or OSD stalled writes for 4 to 12 s, and nobody gave up. With an OSD frozen, and with the monitor and all OSDs restarted, stalls passed the clients' 30 s, and 7,642 of the on-sale's requests gave up.
Seven nodes were expired, where five were lost or frozen. We did not trace the other two.

## Not tried

A key that a store keeps locked still stops a log. Leaving that log for a new one needs a seal that makes no put to the stuck slot, and was not designed.
