# A machine that is frozen with its clocks serves stale reads

This bug is open, and no cure has been built.

**Found by** the author of leases, a model, by reading. The promises used to assume it away.

**How it shows.** In the simulation, an owner is frozen for 6 s with both its clocks, and thaws while cut off. It answers reads from objects that have moved on.

**Cause.** A lease is timed by the holder's clock.

**No lease can notice it.** Take an owner that gets a read just after a renewal, and one that is frozen between the two. Their memory, clocks and messages are the same. If the first answers without asking anyone, so does the second.
That proves it only of designs that answer reads by themselves, so it is no assumption.

| Cure | Its price |
| --- | --- |
| Every read waits for a put, as it already does with no lease | Reads take as long as writes |
| Every read waits for a peer's clock, which shows the gap | A round trip in the region for each batch of reads, and a new exchange between nodes. It misses machines that are frozen together, so the peer must be on another host |
| Read the host's clock, as through KVM's PTP device | Only some hypervisors have one |

The second is the one to try.

**Test.** `a_machine_that_is_frozen_with_its_clocks_serves_no_stale_read` is an expected failure.
