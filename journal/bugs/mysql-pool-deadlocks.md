# A burst deadlocked Hyperdrive's MySQL pool

**Found by** a model that tried field reports.

**How it showed.** 80 requests each made one query and then two together. Sixty held an idle connection each and waited for a second, and all timed out.
Each session also cost a TLS log-in and a closed port: 500 requests left 494 of those waiting.

**Cause.** A MySQL connection was lent for a whole session and then closed, since [no reset undoes everything](hyperdrive-resets-keep-state.md).

**Fix.** An idle session outside a transaction gives its connection up as soon as another waits for one, and borrows again at its next command.
The node reads each statement with its strings and comments left out (`mysql/effects.rs`). Settings that are constant, prepared statements and `LAST_INSERT_ID()` are put on the next connection (`mysql/belongings.rs`).
Whatever is not known to be harmless ties the session to its connection, which is closed afterwards as before. So a reset never has to undo a database or a role.
It does forget the log-in's character set and `IGNORE_SPACE`, which are set again, and `init_connect`. A server that has one gets a new connection each time.

| Option | Verdict |
| --- | --- |
| Give the connection back after every transaction, as for Postgres and as Cloudflare does | 0.5 promised a session its connection. `INSERT` and then `SELECT LAST_INSERT_ID()` would give a wrong id, and each query would pay for a reset |
| Let the limit stretch while all its holders are idle | The database's own limit doesn't |
| Close idle sessions sooner | Their requests fail |
| Ask the server, by `session_track_state_change` | Not every server offers it, and a lock is not among what it tracks |
| **Give it up only when it is wanted, with what can be carried** | Built. Nothing changes for a session unless the pool is full, where it used to make others wait |

**How it could answer wrongly.** `ROW_COUNT()`, `FOUND_ROWS()` and warnings can't be carried, so asking for them just after a move fails the session.
What a trigger or a stored function leaves can't be seen, and is lost in a move, though it never reaches another client.
A statement's parameter types are not carried, which matters only to a driver that doesn't send them with each execution. `mysql2` does.

**Left.** Tied sessions and open transactions can still fill the pool, as transactions can on Postgres. The wait of 1 s before a borrower asked for connections is gone.

**Tests.** `requests_that_each_want_a_second_mysql_connection_are_all_answered`, `a_mysql_session_takes_its_statements_settings_and_last_id_to_its_next_connection`, `a_mysql_connection_is_reused_and_is_as_good_as_new`.
