# One query of two SELECTs made every later write to a D1 database fail

**Found by** a model tester of the services, who compared the binding with `wrangler dev`.

**How it showed.** After `prepare("SELECT * FROM users; SELECT count(*) FROM orders").all()`, every write to a database with a deferred key failed with "database table is locked". 0.2.1 took them.

**Cause.** A query's statements went to workerd together. It steps all but the last only once, and keeps them unfinished in its cache. The check for deferred keys, which is new in 0.3.0, drops a table, and SQLite
refuses that while any statement is open. [The earlier fix](d1-state-outlives-request.md) of this kind ended only the statement whose cursor we held.

**Fix.** Each statement is run by itself, to its end. The query still gives the last one's result.

**Test.** `services::d1::a_query_of_several_statements_leaves_none_open`.

**Cost.** A `SELECT` that isn't a query's last is now read to its end, for nothing.
