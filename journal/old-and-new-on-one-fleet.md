# The old and the new build on one fleet

## The questions, written before the runs

[The first table at full size](the-full-size-table.md) had no other build beside it, and [24 machines](uneven-machines.md) had only one run of 6313473. Three equal nodes have a lower peak than that release.
So we don't know whether this round's work made the main job faster. One region of 100 machines is the smallest fleet that has the job's 10,000 functions and its hundreds of processes on each node.

1. On one set of machines, in turn, what are the two builds' write p50 and p99 at 25,000 and 50,000 requests a second, and their stalls when a node is lost at the top?
2. Where does the CPU go, and is there anything to mend before the full size is paid for?
3. Does the new build answer rightly through a loss of power, a pause, a cut, joins and a rolling restart at 50,000?
4. At twice its capacity, does a region serve 90% of its peak, and is it well 5 s after the load falls?

All three regions then answer one more: what does the round's final code do at the brief's load, beside 6313473, and what fills first?
