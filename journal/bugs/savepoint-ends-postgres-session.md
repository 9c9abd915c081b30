# A rollback to a savepoint closed a Postgres session whose config had changed

**Found by** a model tester of connectors. [The fix for chained transactions](session-keeps-old-database.md) caused it, after 0.4.0.

**How it showed.** A transaction was open when its config moved to another database. Its next `rollback to a` closed the session, so the whole transaction was rolled back and the app got an error.

**Cause.** Postgres answers `ROLLBACK TO` with the same tag as `ROLLBACK AND CHAIN`.

**Fix.** That tag counts only if the loan has sent the word `chain`, or a query too long to arrive whole. A `BEGIN` that follows a rollback is stopped before it is sent, as before.

**Cost.** The node looks through each simple query for that word, which we did not time. MySQL's `ROLLBACK TO` still closes such a session.

**Test.** `a_postgres_session_that_chains_its_transactions_follows_its_config`.
