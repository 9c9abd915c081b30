# Bulk gets of large values had no bound on memory

**Found by** a model tester of resource limits.

**How it showed.** 128 bulk gets of one 8 MiB value grew a node by 798 MiB. With the fix they grow it by about 300.

**Cause.** One bulk get was limited to 25 MB, which the node copied several times into JSON. Their number was not limited.

**Fix.** Each takes its values' size from 128 MiB that tenants share, before it reads them, and keeps that until its answer's last byte is written. One that has waited 30 s is refused with 429.

A model tester could still take a node to 1.7 GB. A control character is six bytes in JSON, and the allowance counted one. So the answer is now escaped 16 KiB at a time, as it is read, and only the values are held.
Counting six times the size instead would have made ordinary text take turns six times as often.

**Tests.** `services::odd_values::bulk_gets_of_large_values_take_turns_at_the_nodes_memory` and `bulk_gets_that_nobody_reads_hold_their_values_and_not_their_escapes`.

**Cost.** A tenant's large bulk gets take turns.
