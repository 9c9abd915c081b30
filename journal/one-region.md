# One region of 100 machines

## The questions

They were written before the run. On one machine of 32 cores an opening has at most 20 callers for one owner, and 0.3.0 deposed nobody there.
On 100 machines it deposed three nodes, and 87% of the seller's buyers gave up. The simulation has that ratio, but no real processes, sockets or processor.

1. With credits and placement by demand, do a hundred real callers still depose an owner, and does a crowd of 10,000 a second meet the opening's targets?
2. At what rate does a region of 10,000 functions hold a write p99 of 100 ms, and what is full at its 50,000 requests a second? That load needs about 200 cores.

Both compare with a run of 0.3.0 on 100 nodes, and the first is about that very ratio, so no smaller fleet answers them.
The script is rehearsed first on one machine, with 12 nodes.
