# The last check of the promises

## The problem

Sockets that move, Workflows, Hyperdrive, pending work, one put for two objects and the spreading of a sale had each been tested alone. A model tester, which wrote none of the code, ran them together under faults,
and checked what clients saw against the project's aims and the manual. **It found no lost write and no wrong answer.** It did find stalls.

## Method

The recorder and checker share no code with Leasehold, and are not in this repository. They extend an earlier model tester's. Each run has release builds of 5, 6 or 14 nodes and three coordinators, and MinIO with its data in memory.
Each process has a network namespace of its own, on one machine. Three tenants get about 130 calls a second and hold about 60 WebSockets. One announces a sale, and gets 105 more buyers a second for 30 s.
Deploys, backups and exports go on throughout. Faults follow each other for up to four minutes, and choose nodes that own the objects in use.

| Run | Faults |
| --- | --- |
| Kills | Nodes come back with old or empty disks. Runtimes, the leader, all coordinators, the store and everything are killed. An unannounced crowd of 400 a second comes to the example shop |
| Cuts | In two regions with log buckets, nodes and the leader are paused, or cut from peers, coordinators or the store. Random faults are piled on each other |
| Moves | Nodes join and drain, also as the leader dies or the draining node freezes |
| Scribes | Scribes are killed, paused, drained or cut off, with an owner and the leader |
| Roll | 0.3.0 loses a node, and is rolled under load with every fourth process killed. Faults go on in format 3 |
| Old bucket | Every process of 0.3.0 is killed under load. This release verifies the bucket, and starts on it with empty disks |

At the end every process is killed, and all data is read back from empty disks. Then a backup from amid the faults is restored to a new bucket, and all is read again. In the last run, that backup is 0.3.0's.

Each object keeps a list of its writes with a running checksum, so every answer names one prefix of one history. Each attempt of a workflow's step draws a random value, and tells an outside witness.
The checker caught all of 67 breaches that were forged in a real record, one at a time. They included a lost write, a stale read, a missing frame, a repeated step and a short restore.

## The promises

These are the totals of 14 runs on 2668f2a and 61a36a9, with 422,692 calls, 140 faults, 686 deploys and 154 backups.

| About | Promise | Checks | Breaches |
| --- | --- | ---: | ---: |
| Objects | A confirmed write is kept | 182,055 | 0 |
| | Every answer is of one history, so no deposed owner's write is seen | 263,494 | 0 |
| | No answer is stale | 294,803 | 0 |
| | Errors, streams, frames, outbound requests and calls tell only of saved writes | 297,788 | 0 |
| | No call runs twice | 252,154 | 0 |
| | What was said not to have run did not | 230,680 | 0 |
| | A transaction is whole or absent | 3,359 | 0 |
| | Calls on a stub keep their order | 4,916 | 0 |
| | A saved alarm runs | 3,092 | 0 |
| | The platform's errors are retryable or overloaded | 13,281 | 0 |
| Sales | A seat has one buyer | 13,892 | 0 |
| Deploys | No request, call or socket message reaches old code after a deploy has returned | 599,070 | 0 |
| `waitUntil` | A payment is made at most once | 5,152 | 0 |
| | Objects' and handlers' work finishes through deploys, moves and drains | 930 | 0 |
| WebSockets | An open socket loses, repeats and reorders nothing, in either direction | 223,728 | 0 |
| | It keeps its tags and attachment | 218,802 | 0 |
| | Deploys and moves close none | 56 | 0 |
| | One that the platform closes gets 1012 and a reason | 584 | 0 |
| Workflows | An id is created once, and a confirmed instance is always found | 13,937 | 0 |
| | A confirmed event is kept, and its instance completes by itself | 3,406 | 0 |
| | A saved step never runs again, and `run()` always sees the same result | 20,700 | 0 |
| | An attempt sends nothing once a later one has begun | 6,819 | 0 |
| | A step with no retries runs at most once | 3,532 | 0 |
| | Deploys, moves and drains cut no attempt | 520 | 0 |
| | No sleep ends early | 3,416 | 0 |
| Hyperdrive | A transaction is whole, runs once, and is there if it was confirmed | 5,346 | 0 |
| | A session gets its own answers, and none of the last one's settings | 5,072 | 0 |
| Services | A confirmed D1 write is kept, and a read that may share a turn gets its own row | 8,710 | 0 |
| | R2 is linearizable for each key | 5,335 | 0 |
| | KV is at most `cacheTtl` old, and shows writes through the same node | 24,595 | 0 |
| | A KV or R2 list has every key and no other | 1,336 | 0 |
| | A confirmed message is delivered, and not early | 9,191 | 0 |
| | Each cron occurrence runs | 138 | 0 |
| | No deleted cache entry is served | 2,553 | 0 |
| Restores | An object has every write from before the backup, and none that was unsaved | 17,673 | 0 |
| | So have KV, R2, queues and Workflows | 7,002 | 0 |
| Time | An object stalls for at most 15 s | 118,349 | 20 |
| | A healthy node's objects answer in 3 s | 39,344 | 1,309 |
| | Stateless requests through a healthy node succeed in 3 s | 12,880 | 37 |

A socket outlived a deploy 1,060 times, a planned move 651 times, and a change of owner in an unplanned fault 526 times. Faults cut 185 attempts of steps.

## Finds

**Payments in flight hold up a sale's spreading.** Four nodes took 100 buyers a second with no fault, and a sale was announced. The hand-over waits for a moment with no [promised work](pending-work.md), and then holds the whole group's calls for what is left.

| `waitUntil` payments of 3 s | The spread took, s | A buyer waited up to, s |
| --- | --- | --- |
| None | 1.2 | 0.6 |
| Two a second, in two runs | 17.4; 21.6 | 5.2; 4.7 |

**The limits on time fail when CPU is short.** Every stall over 15 s came in the first pass, with six clusters on eight cores and a load average over 300. The longest was 28.1 s. The two that were traced had a split's
hand-over under way when its node was paused or cut off. In five runs at a load under 100, the longest stall was 5.8 s, and no limit was missed.

Two KV reads were over 1 s old with no fault. Each had itself taken over a second on the starved machine, so the `cacheTtl` bound applied.

## Not checked

Restoring to an arbitrary past moment is not built. These runs also left out swapped or damaged buckets, wrong clocks, full disks, large objects, `deleteAll()`, jurisdictions, MySQL, Workers AI, email and the sandbox.
They don't time how soon a workflow resumes. No store lost power, and the load was a small part of what a node can take.
