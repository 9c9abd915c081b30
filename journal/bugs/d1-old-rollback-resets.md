# A conflict in a large table from 0.2.1 reset its database

**Found by** the model that [bounded the rebuild](d1-rebuild-locks-out-database.md) of such tables, as that fix's cost.

**How it showed.** A duplicate key in a table with `ON CONFLICT ROLLBACK` that is too large to rebuild gave "D1 DB reset", and not the constraint's name. Nothing confirmed was lost.

**Cause.** The action ends workerd's own transaction. workerd allows no edit of the schema, so the table keeps it.

**Fix.** An action that a statement names overrides the table's, in its triggers too. So an insert or update that may reach such a table gets `OR ABORT` (`withAbort` in `glue/rollbacks.js`).

**Test.** `services::d1::a_rollback_in_a_table_that_is_not_rebuilt_fails_only_its_own_query`.

**Cost.** Each request to a database with such a table reads its schema, and each statement is read as tokens.

**The rest.** `OR ABORT` would also override an `IGNORE` or `REPLACE` that the statement may meet, and a `DELETE` takes no action. Such a conflict still resets the object, but its process remembers the error,
and the node asks for it as it does after a slow import (`run_query` in `d1/owner.rs`). The process is not killed, and queries that wait are not failed. The test's function asks in the node's place,
since no statement can make such a table now. We also made one with 0.2.1 and upgraded: eight conflicts of eight named their constraint, where none had.
