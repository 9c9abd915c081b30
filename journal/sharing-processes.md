# A tenant's quiet functions in one process

## The question

A node with 100 quiet functions runs 100 workerds. In stock workerd, 17 functions a process took 0.83 of the CPU and 0.45 of the memory of a process each.
[Huge pages](huge-pages.md) then gained as much CPU by themselves, and the two had not been timed together, or in a node.

## The trial (c582e5b, reverted in af42db5)

With `LEASEHOLD_SHARE_PROCESSES` set, all of a tenant's functions start in one workerd. Each is a worker with its own isolate, sockets, capture ring and gate, so the
node sees the same functions as before and saves writes in the same way. The trial leaves out some costs, so its gain is an upper bound:

- Only the first function in a process is watched for loops and weighed.
- The others are asked whether they still have their grants every 10 s, and never sooner.

One node of 4 cores, 6 tenants, 100 shops, 500 requests a second, 30 s after 30 s:
`cargo xtask bench many-tenants --rounds 1 --seconds 30 --no-floor --nodes 1 --rate 500`. It was one dev build with the switch off and on, side by side on pinned cores that
changed places each round. The machine was busy with builds. Every answer was checked, none was wrong, and no request gave up.

| | A process each | A process for each tenant | Ratio in each pair |
| --- | --- | --- | --- |
| CPU µs a request | 1,682; 1,712; 1,761; 1,745 | 1,595; 1,634; 1,586; 1,635 | 0.95; 0.95; 0.90; 0.94 |
| Of that, in workerd | 1,112; 1,137; 1,180; 1,167 | 1,040; 1,072; 1,052; 1,075 | 0.94; 0.94; 0.89; 0.92 |
| MB a node | 2,192; 2,225; 2,199; 2,207 | 1,182; 1,200; 1,176; 1,211 | 0.53-0.55 |
| workerds | 100-101 | 6-8 | |
| Write p99, ms | 44; 68; 88; 49 | 53; 60; 137; 49 | |
| Read p99, ms | 13; 21; 37; 19 | 17; 22; 71; 18 | |

The memory is halved, as in stock workerd. The CPU falls by about 6%, where the figure for stock workerd had suggested 11% of a request's whole cost. We take it that sharing and huge pages
save the same thing, misses on workerd's code, but had no counters to show it. The tail was no better, and much worse in one pair.

## Why it was not kept

It saves 1 GB on a node of 16, which is not what limits that node. To be right it would need all of these:

| What | Why it is hard |
| --- | --- |
| Deploys | workerd's configuration is fixed at its start. The old version stays loaded, or the process is replaced, which resets up to 16 other functions' objects and closes their sockets |
| Limits | CPU time and memory are seen only for a whole process, so a loop can't be put down to one function |
| A loop or a crash | It stalls or resets all the tenant's quiet functions. Today it costs one function its objects |
| Memory that is short | Ending a process is the only way to free its waste or clear its timers, and would hit them all |
| A function that gets hot | It shares one thread with the rest until its objects have been moved out, which resets them |
| Logs and secrets | Printed lines don't say which worker they came from, and all the functions' secrets lie in one address space |

The gate needed no change, because functions in one process still call each other through the node.

It would be worth another look for nodes with thousands of functions that are used seldom, where memory does set the limit.
