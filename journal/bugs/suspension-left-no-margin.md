# A suspension had no margin for its second

**Found by** reading. The manual says that `tenant suspend` closes sockets within a second, and a node looked for suspended tenants once a second.

**How it showed.** We saw no breach. In 17 suspensions on three nodes, a stateless function's last socket closed up to 0.96 s after the command returned. Objects' sockets had closed within 13 ms.

**Fix.** A node looks twice a second.

**Test.** `the_sockets_of_a_suspended_or_deleted_tenant_close` shows that they close. No test has the limit, since one that failed without the fix would also fail on a slow machine.
