# Through Hyperdrive, a driver read MariaDB's JSON as text

**Found by** a model tester of clients, against a direct connection. 0.4.0 has it too.

**How it showed.** `mysql2` gave a `json` column as a string, and failed to write an object with `ER_WRONG_ARGUMENTS`.

**Cause.** The node greets a client before it knows the config, and did so as MySQL 8. The driver chooses a parameter's type by that version, and knows MariaDB's JSON only by its extended metadata.

**Fix.** A config notes its server's kind when `create` or `update` logs in. If all of a function's MySQL configs are MariaDB, the node greets as MariaDB, and passes that capability on. A server that then lacks it is refused.

**Cost.** It waits for format 4, and an existing config needs one `update`.

**Left.** A function with both kinds is greeted as by MySQL. The same greeting also [spoiled `result.info`](mysql-info-has-a-stray-byte.md).

**Test.** `a_driver_reads_and_writes_json_on_mariadb_and_on_mysql`.
