# Through Hyperdrive, a MySQL result's `info` began with a stray byte

**Found by** a model tester of clients, against a direct connection. 0.4.0 has it too.

**How it showed.** `mysql2` gave `(Rows matched: 0  Changed: 0  Warnings: 0` for an `UPDATE`.

**Cause.** MySQL and MariaDB put a length before that text. The driver expects one only if the greeting offers session tracking, and the node's did not.

**Fix.** A config notes whether its server offers it, [as it notes MariaDB](mariadb-json-read-as-text.md). If all of a function's servers do, the node offers it and passes it on. A server that then lacks it is refused.

| Also weighed | Why not |
| --- | --- |
| Offer it always | The driver would misread a server that lacks it and sends no length |
| Take the byte out in the relay | A driver that expects the length in any case would misread the rest |

**Cost.** It waits for format 4, and an existing config needs one `update`.

**Test.** `a_mysql_result_has_its_info_unchanged`, on both servers.
