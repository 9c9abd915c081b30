# A node that can't start processes keeps its shards (open)

**Found by** a model tester of availability.

**How it showed.** One of four owners was forbidden to fork, as by a full `TasksMax`, and a deploy followed. Its objects failed with "its process did not start" for the whole fault, 35 and 37 s.
The node stayed `serving` and ready. No write was lost.

**Cause.** A renewal reports on the node's disk and log, and says nothing of failed starts.

**Why it is open.** No fix was tried, for lack of time. One must tell the node's failures from a tenant's broken code and from a full memory budget, or one deploy could sideline every node.
The node must also find out that it has recovered while it owns nothing, as by starting a process with no tenant's code.

**Test.** `a_node_that_cannot_start_processes_gives_up_its_objects`, which is expected to fail. It leaves new programs no stack, since a limit on forks doesn't bind root. Our first try took away the folder for processes, and the objects were then served in time.
