# A database has one pool in the whole cluster

With a variable in place of the binding, 69 of 300 requests failed with "too many clients", 150 at a time. The aim was 1,000 at once on a database that allows 100,
with no session's state reaching another. Only the options in bold were built.

## Where the pool is

| Option | Why not |
| --- | --- |
| A pool on each node | 300 nodes can't share 60 connections, and an opening spreads one function over many |
| A pool on each node, with permits from one object | A call for each permit, and idle connections on the wrong nodes |
| A pool on the owner of an object | It would move with each balancing, and wait for each failover, to guard nothing that is saved |
| **A pool on the first of the region's nodes by rendezvous hash** | It costs a hop, and one node's throughput |

Two nodes can each think that they are first. So "too many connections" is no failure: the pool shrinks for a second, and the caller waits.
The test sets a limit of 500 on a database of 100 to show that.

## Which binding is calling

workerd's binding sends a `CONNECT` to a random host with none of the channel's headers. A socket for each binding would change the sandbox, and a binding written in glue would have to
imitate `ip` and the DNS override. **The node plays the server, and reads the stand-in user.** The price is that a MySQL client is greeted before its server is known.

## What a session leaves behind

**Postgres gets `DISCARD ALL` after every transaction.** Resetting only when the session changes would be quicker, but a `SET` would then hold in a test and vanish under load.
The reset is awaited before the next loan, since the last session's `statement_timeout` can fail it. A connection that was sent a cancellation is closed, since that may arrive late.

It also gets a new seed, which `DISCARD ALL` keeps.

**A MySQL connection served one session,** until [that deadlocked](bugs/mysql-pool-deadlocks.md). `COM_RESET_CONNECTION` keeps the database and loses the collation. `COM_CHANGE_USER` was built, and [let state through](bugs/hyperdrive-resets-keep-state.md).

A statement that is prepared again [is checked before it runs](bugs/prepared-statement-mislabels-columns.md), and a loan ends when [its config changes](bugs/session-keeps-old-database.md) or [its client has forgotten it](bugs/hyperdrive-limit-not-kept.md).

The first form hung in one test: a client that said `Terminate` inside a transaction was no longer read, and never idle, so it kept its connection.

`postgres-protocol` does SCRAM and the node's own messages, for seven small crates. `mysql_common` was read and left: its handshake can't carry the client's collation, and it brings
`regex` and `num-bigint` for four packets.

## A frozen node

At first only HTTP/2's pings ended a carried session. With the keeper stopped for 12 s under Cloudflare's `postgres-hyperdrive-template`, 2 of 2,570 inserts failed, the slower after 8.0 s, and both were in the table afterwards.
A drain of that node failed none of 2,178. No confirmed row was missing, and none was there twice. By the pings' settings, a frozen caller would have kept its locks for 40 s.

A session now also ends when its other node has left the map *and* is silent. The map alone was the first idea, and would have cut the last requests of a node that had drained.
With two of three nodes frozen, the callers' locks were free after 8.7 s in one run. In four others the keeper was among the frozen, and the session failed after 7.9 to 8.0 s, as it does by the pings.
Nothing of ours can free the locks of a frozen keeper, whose kernel keeps its connections open.

## Speed

`pg` on three nodes and Postgres 18, all on four cores of a machine with a load average of 85, in a development build. Each is the median of 15 requests in turn, in ms, so only large differences count.

| A request connects, and makes | Straight to the database, with TLS | Through the pool, from each of the nodes |
| --- | --- | --- |
| 1 query | 26 | 8.0; 8.3; 6.9 |
| 100 queries in turn | 70 | 95; 98; 62 |
| 10 queries of 1 MB | 187 | 182; 187; 155 |

By hand, `mysql-hyperdrive-template` also ran unedited against MariaDB 10.11. The tests use MySQL 9. No run has used MD5 or plain passwords on Postgres, or `sha256_password` or `mysql_clear_password`.

## Left

Uploaded authorities, which rented databases need for a checked certificate; a case in the differential suite.
