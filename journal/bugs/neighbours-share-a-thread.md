# Objects in one process share its thread and its limit on CPU time (open)

**Found by** model testers of large objects and of limits.

**How it shows.** A small object's huge transaction stalls the others in its process until it ends, or until the limit on CPU time ends the process. And an object's loop that yields is not stopped
while other objects of its process are called. Neither loses a write or gives a wrong answer, and both touch only the function that does it.

**Cause.** workerd runs a process's objects on one thread, and says nothing of whose turn it is running.

**What we weighed, and didn't build.**

| For | Option | Why not |
| --- | --- | --- |
| The stall | Kill the process after 10 s, and open the writer alone | An honest migration of 15 s would fail, and close its neighbours' sockets |
| The stall | Open the neighbours elsewhere while the process is stuck | Their old instances have calls queued, and run them when it wakes. Their outbound requests can't be told from the writer's, so two instances would be live |
| The loop | Charge each object for the time between its timers, in the glue | It reads wall time, so a paused machine looks like a loop. It also misses a loop that yields to a `fetch`. And the node doesn't count socket messages by object, so it would stop a game's server |

Not built, for the loop: the capture library could sample which instance is running, on a timer of CPU time. That reads no wall clock, and sees loops that yield to anything.
But it needs each object's count of events, socket messages included, or it would end honest processes. And stateless processes don't load the library.

**Tests.** `a_small_objects_long_transaction_stalls_no_other_object` and `a_loop_that_yields_is_stopped_while_other_objects_are_called`, both expected failures.
