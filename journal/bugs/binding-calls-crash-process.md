# Calls on bindings that piled up ended their process

**Found by** a model tester of the services: during a store stall of 6 s, requests that each made 50 KV puts ran a process out of descriptors. It exited, with 200 requests.

**Cause.** Each call in flight is a connection, and two descriptors in workerd. The node's bound of 8,192 only stopped *accepting*. A connection that waits costs the process as much, and
workerd exits when it can't accept a request.

**Fix.** The bound is 45% of the limit on open files, and a connection past it is closed. That alone turned the crash into 200 clear failures. So a process whose connections come to an
eighth of the limit counts as full, and new requests get another, as they do for WebSockets.

**Wrong guess.** The first bound was a quarter. A model tester then showed 6,300 fetches at once that 0.2.1 served and this refused. 45% is close to all that a process can hold.

**Cost.** A stall may start a process for each 2,500 waiting calls, at a limit of 20,000 files. They count against the memory budget.

**Test.** `calls::sockets::calls_on_bindings_that_pile_up_in_a_stall_all_finish`.
