# Three regions of 100 machines

## The questions

They were written before the run. One machine of 32 cores carries about a tenth of the load that Leasehold is designed for, and [one region](one-region.md) has shown only its own third, with no fault but one.

1. Do 300 nodes carry 150,000 requests a second with nobody giving up, and at what write p99? One leader then renews 300 leases and places 1,800 groups, two thirds of them from 60 or 70 ms away.
2. At that load, how long do a loss of power, a pause, a cut and the leader's death stall objects, when a hundred callers retry against the heirs? Is any answer wrong?
3. Do thirty joins and thirty restarts fail a call, or get a healthy node expired?
4. Does a crowd of 30,000 a second open beside that load, and does anybody give up when a seller's busiest owner dies?
5. What is full first on the way to 300,000 a second: the nodes, the leader or the stores?

The design is for this fleet, and the load needs about 700 cores, so no smaller one answers them. Every phase is rehearsed first on one machine, scaled down.
