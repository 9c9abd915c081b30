# One D1 database, service bindings and other calls

## The problem

On 0.3.0 one D1 database served 0.23 of stock workerd's reads with half the cores idle, since its owner sent one query for each round trip. That is what lets a runaway be timed and failed by itself.
A `fetch` on a service binding had 0.15 of stock's rate, and opened a connection for each request.

## D1

| Option | Verdict |
| --- | --- |
| Send queries ahead, and take the first unanswered one for the one that is running | Not built. An answer may wait in workerd's buffer while the next query runs. A write could then be called "not run" after it had |
| Run several writes in one turn | Not built. A reset would leave all of their outcomes unknown |
| **A read takes the reads behind it along** (fa19292) | Four times the reads. They keep their places in the queue, so any that gets no answer runs later by itself |

The glue runs a follower only if its text was quick when it last ran. We took that to be enough. A model tester then gave a recursive `SELECT` a larger parameter: the reads ahead of it failed, and it was
itself told that it had not run. Since 9f08fda a follower must also read just one table. One that scans a huge table can still delay or fail the reads that share its turn.

## Service bindings

Their plain fetches are packed like an object's (6a8b01a), which gives 1.7 times the rate. The rest of the gap is a second process and the node between the two. Only one process for both functions would close it,
and [that was rejected](sharing-processes.md).

## Against the aims

[The benchmarks](earlier-figures.md#calls-and-services) have the figures. The machine's cores waited for their host for 4 to 51 s in all in a run of 0.3.0, and 35 to 85 s in a run of the other two, which took nearly twice as long.

| Share of stock workerd's rate | Aim | Measured |
| --- | --- | --- |
| D1 reads; inserts | 1.0 | 1.1; 0.3 |
| A service binding's `fetch`; RPC | 0.5 | 0.2; 0.4 |
| One object | 1.0 | 0.7 |
| A cached KV get | 0.9 | 0.65 |
| A stateless request | 0.9 | 0.44 |

Nothing was built for the last three.

**Three rows were slower than 0.3.0 in all three rounds:** RPC to one object (0.69–0.82), a D1 insert (0.69–0.89) and a stateless request (0.79–0.92). The host's noise may be part of it, and we have not found the causes.
The RPC costs no more CPU, so cores are idle. Look first at a call's wait for a kept session, and at the pace of a crowded object.
