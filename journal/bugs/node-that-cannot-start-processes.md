# A node that can't start processes kept its shards

**Found by** a model tester of availability.

**How it showed.** One of four owners was forbidden to fork, as by a full `TasksMax`, and a deploy followed. Its objects failed with "its process did not start" for the whole fault, 35 and 37 s.
The node stayed `serving` and ready. No write was lost.

**Cause.** A renewal reports on the node's disk and log, and says nothing of failed starts.

**Fix.** A failed start prompts one with no tenant's code, and the node reports a [defect](../judging-by-work.md) until that works. It stays ready, so a request that enters there
can still fail if it needs a new process on that node.

**Test.** `a_node_that_cannot_start_processes_gives_up_its_objects`. It leaves new programs no stack, since a limit on forks doesn't bind root. Our first try took away the folder for processes, and the objects were then served in time.
