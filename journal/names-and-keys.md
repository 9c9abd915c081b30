# Services that the store's client depends on

## The problem

With a silent first name server every lookup takes 5 s. The 2 s allowed for a connection included the lookup, and cancelled it, so no
connection was ever made. Keys had the opposite fault: they were read once, and when they ran out every write stopped.

## Options

| Option | Outcome |
| --- | --- |
| A longer time to connect | Every new connection still takes 5 s, and a dead store is noticed later |
| A resolver library with its own cache | It would not follow the system's `nsswitch.conf`, and still fails when its entries expire |
| The S3 library's key providers as they are | In a key's last 5 minutes they hold every request behind the renewal, and fail it if that fails |
| Keep the last good answer, and ask again in the background | Chosen for both, as `Recent` |

Only the last was built. A caller waits 100 ms for a new answer, so with a healthy name server a peer that comes back at a new
address is found at once, and no time to live is needed. The very first lookup of the store has nothing to fall back on, and is made
before the first request, or the start-up probe would give up before it ended.

The library asks the instance metadata service whenever it is given no keys. So the source is named by the operator, its variables are
checked first, and the library sees only that source's settings.

## Measured

Three nodes under 20 writers, on a mock store and mock services on loopback. One run each, on an overloaded machine.

| Fault | Build | Writes confirmed | Failed | Longest stall |
| --- | --- | --- | --- | --- |
| The first name server goes silent and the store closes its connections, for 20 s | 0.2.1 | 4 | 8 | All 20 s |
| | With `Recent` | 1,948 | 0 | 0.5 s |
| Keys last 8 s, and their source fails for 4 s of 28 | Instance role | 2,856 | 0 | 0.7 s |
| | A file | 2,901 | 0 | 0.6 s |

The policy in the manual was tried as a session policy on MinIO. S3 Express's session request goes to a fixed host of Amazon's, so
it was not tried.
