# D1 results that nobody read had no bound on memory

**Found by** a model tester of resource limits.

**How it showed.** A client that sent queries and left their answers unread made the node keep every one, at up to 32 MiB each.

**Cause.** Results counted against a limit only while the node read them from the database's process.

**Fix.** A result over 256 KiB takes from 256 MiB that tenants share, until its last byte is written to the function or client. With no room it is dropped, and the error says that the query ran.
Waiting for room would have kept the result in memory all the same.

**Test.** `services::d1::results_that_are_left_unread_take_bounded_memory`, through the API. Our first test paused a function with 200 large queries under way, and showed nothing: such a burst
resets the database's own process before the node holds much.
