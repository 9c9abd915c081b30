# D1 runs in the sandbox, not in the node

KV, R2 and Queues run their own SQL inside the node. D1 could have been a fourth such object, and would be faster for it.

| Option | Files | Endless or huge queries | A memory bug in SQLite |
| --- | --- | --- | --- |
| In the node, with an authorizer and a progress handler | Refused by our list | SQLite's heap limit is for the whole process, and so shared with KV | Runs with the cluster's secret |
| workerd's bundled D1 worker, on our objects | The sandbox | The watchdog | The sandbox |
| **Our own small class, on our objects** | The sandbox | The watchdog | The sandbox |

The first fails on its last column, whatever its speed, so it was not built. The bundled worker has no import, builds an export in
memory, and writes integers through JavaScript numbers, which rounds those above 2^53. Ours is about 250 lines, and it gets
workerd's own SQL limits and error texts: all D1 cases in the differential suite matched on the first run.

Each database has a process of its own, about 9 MB while in use. Sharing one among a tenant's databases would save that, but a
runaway query can only be stopped by killing its process.

Our first guess was that the CPU watchdog was enough. On a machine at load 130, 30 s of CPU took longer than the caller's 45 s,
so it gave up first, and the next query waited behind the runaway and was killed with it. The owner now also ends a query after 30 s of wall
time, and answers only once the process has been reset.

The runaway test found two more holes. When the JavaScript heap runs out, workerd lives on but the object no longer answers, so
any query that goes unanswered now ends the process. And an endless `ORDER BY` spills to a nameless file that no limit saw: 1.76 GB
of the node's disk in 6 s. That was open to every tenant's object, not only to D1. The capture library now bounds such files.

## Imports of more than 30 s

An import was one `storage.transaction()` fed by a stream, which workerd undoes after 30 s. We needed it atomic and longer.

| Option | Result |
| --- | --- |
| Several transactions | Not atomic. Not built. |
| Build a database aside with SQLite of our own, and swap it in | Needs a second sandboxed program and a new kind of commit. Not built. |
| Store the file in the object, then run it in `transactionSync` | Our first guess was that nothing times that. A 331 MB dump of long rows loaded, and one of 3.6 million short rows didn't: the output gate has its own 30 s, counted from the first write. |
| **Store the file, then run it in a `storage.transaction()` that never waits** | It commits before the timer is looked at. The object is then reset, so the outcome is saved with the rows and the owner asks for it. |

The stored file goes through the log once more than the rows do. Its pages are reused as it is read.

## Foreign keys

`PRAGMA foreign_keys` does nothing within a transaction, so a table rebuild cascaded into its children. A file that turns keys off now
runs with them off throughout, and is refused where that would change what its other parts do. Committing at each switch would have
been exact, but a failure would leave half a migration.

A deferred violation shows only at the commit, which workerd makes later and for several requests at once, and a failure there resets
the object. `foreign_key_check` before each commit would read the whole database. SQLite keeps a count of violations that SQL can't
read, but `DROP TABLE` of a child skips its implicit `DELETE` when that count is zero, and `total_changes()` shows whether it did. So a
request that may have deferred something creates and drops a one-row table, and undoes that. A test fails if SQLite stops doing this.
