# An heir killed its own objects to warm empty processes

**Found by** a model tester of overload.

**How it showed.** A node with a third of its budget free inherited a tenant with 128 functions that nobody had called. It killed another tenant's process, with its calls and sockets.

**Cause.** Warming started processes as a call does, up to 125% of the budget. At 119% the largest tenant's are killed.

**Fix.** Nothing is warmed once 69% of the budget is in use.

**Cost.** On a fuller heir, the first call to each function waits for its process.

**Test.** `an_heir_warms_processes_only_in_memory_that_is_free`.
