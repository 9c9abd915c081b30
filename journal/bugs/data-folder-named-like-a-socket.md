# A node could not start with its data under `/node`

**Found by.** A model tester of [the fix that caused it](cache-throws-without-its-socket.md). It was never released.

**How it showed.** With `--data /node/data` or `/gateway/leasehold`, as a container's volume might be named, a node ended with "could not listen on a socket: Address already in use".

**Cause.** That fix moved the node's three sockets to the root of each sandbox, as `/node`, `/stub` and `/gateway`. The data folder keeps its own path in there.

**Fix.** The sockets' names begin with `.leasehold-`.

**Test.** `sandbox::the_nodes_sockets_take_no_name_that_a_data_folder_might_have`. It reads the names in a running sandbox, since a test may not make `/node` on its machine.

**Cost.** None.
