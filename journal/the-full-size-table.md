# The table at full size

## The questions, written before the runs

One machine can't answer these, since they are about hosts that take their guests' cores, a network with tunnels, and 30,000 functions.

1. On 300 nodes in three regions, what is the highest rate at which write p99 stays within 100 ms, if there is one?
2. Which phases take the typical write's time, and which the slowest 1%'s, now that handlers and shards avoid delayed nodes?
3. Does the brief's 150,000 a second still collapse a region, and does it recover when the load falls?
4. When have half, 90% and all of the machines finished each step of an opening and of a failover?

A small fleet goes first, with one question: does `leasehold-check fleet`, which has only run on loopback, work on separate machines? A mistake at full size costs 22 core-hours a minute.

A second small fleet asks: on machines whose hosts really take their cores, do the controller and moves that leave at once lower write p99, or do they thrash? 24 nodes are the fewest that have scribes, several slow machines at once, and room to avoid them.
