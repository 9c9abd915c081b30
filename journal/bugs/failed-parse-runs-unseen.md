# Hyperdrive ran a statement whose `Parse` had failed

**Found by** a model tester of clients, against a direct connection. 0.4.0 has it too.

**How it showed.** postgres.js pipelined four inserts of one text, and the `Parse` met `lock_timeout`. Three rows were committed, and the driver threw for all four, since it had never been told their columns.

**Cause.** A session kept a client's statement whatever became of its `Parse`, and prepared it again unseen for the next `Bind`.

**Fix.** A statement is forgotten when the client's own `Parse` fails or is skipped, so the server answers `26000`, as it does directly. It costs nothing.

**Test.** `a_statement_whose_parse_failed_does_not_exist`.
