# Open sessions committed to the old database after a config had changed

**Found by** a model tester of connectors. That a keeper which is cut off does the same was a lead.

**How it showed.** After `hyperdrive update`, an object's MySQL session, or a Postgres one whose pipeline never emptied, went on confirming new orders in the old database.

**Cause.** The config was read only as a connection was lent, from whatever catalog the keeper had, and only the client ended a loan.

**Fix.** Before each message that may begin a transaction, a session checks that its config is the same and that its node has missed no change. If in doubt, it waits for all earlier answers, and goes on only if a transaction is open.
Otherwise a Postgres session borrows anew. A MySQL session can't move, so it is closed if its login has changed. To know when a transaction is open, the node now follows MySQL's answers.
A keeper with no lease asks a witness, as a request does, and trusts the answer for 1 s. A change is confirmed only once that time has passed.
At first it asked for every transaction. A model tester showed that each then took 100 ms while the coordinator was down, and that a quarter of MySQL's requests failed.

Closing MySQL sessions at once was simpler, but would have cut commits. A timer or a message from the catalog would have left a moment after the update's answer.

**Cost.** A MySQL client must connect again. An error's packet has no status, so a transaction whose last statement failed is rolled back at a change. `update` and `delete` take 1.25 s longer.

**Chained transactions.** A client that begins each transaction in the very message that ends the last, as with `COMMIT AND CHAIN`, was never between two, and stayed for ever. The check now also follows any command that may have ended one.
Postgres's answer names the command. MySQL's doesn't, so there the node goes by the words of the SQL. A word that only looks like one, or there a rollback to a savepoint, closes a session whose login has changed, and its transaction is rolled back.
The tests are the two named `…_session_that_chains_its_transactions_follows_its_config`.

**Two transactions in one message.** `COMMIT; INSERT …` ran both in the old database, as did two statements before one Postgres `Sync`. We had thought that only a parser could part them. They need no parting:
such a message now waits for the config to be confirmed, as a new transaction does, and closes its session if the login has changed. It is known by a statement that others follow and whose first word is not a plain one such as `SELECT`, or in MySQL by a word such as `CALL` or `CREATE`.
A semicolon in a string can only make that say yes, and so does a message that has not all arrived. The cost is that such a transaction is rolled back at a change, where it could have finished.
The tests are the two named `…_message_runs_no_second_transaction_in_the_old_database`.

**Tests.** `a_postgres_session_that_is_never_idle_follows_its_config` and `a_mysql_session_ends_its_transaction_and_begins_none_in_the_old_database`. `a_keeper_that_is_cut_off_begins_no_transaction` covers the lead, and `a_keeper_with_no_lease_does_not_ask_a_witness_for_each_query` the first form's fault.
