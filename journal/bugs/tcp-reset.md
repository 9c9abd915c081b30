# A TCP reset was read as a clean end

**Found by** a model tester of the call path: `new Response(connect(...).readable).text()` returned half of an answer whose server had reset the connection.

**Cause.** The node makes the connection, and relays it over a Unix socket. On an error it closed that socket, which the process reads as the end.

**Fix.** A Unix socket has no `SO_LINGER`, and the tunnel has no framing. But its peer gets `ECONNRESET`, after the data, if it is closed with bytes unread.
So from a `CONNECT` on, `streams/src/resetting.rs` only peeks at the latest byte. A clean end takes that byte first, and any other leaves it. An object whose gate
closes gets the same error.

Wrapping `readable` in the glue was the other way. It would have changed the socket's type for RPC and `startTls`.

**Wrong guess.** The first version also reported TLS that ends with no `close_notify`. An existing test showed that programs rely on that being an end, so it still is.

**Cost.** One more system call for each read on a process's socket, and two more in a tunnel.

**Tests.** `calls::ends::a_tcp_connection_that_is_reset_is_not_read_as_ended`, and the unit tests beside the code.

## The paths that the first fix left

**A lent connection.** The annex shut the process's socket down at the end of the node's stream, whatever had ended it. It now keeps the byte itself, so its own death reads as
a reset too. HTTP/2 doesn't order one stream's end against another's request, so a node that drops such a connection unshut first sends a `PATCH` and waits for the answer. That
costs a round trip to the annex. Never lending a tunnel was the other way, but workerd sends a `CONNECT` on any idle connection, which may have been lent long before.
Tests: `calls::sockets::a_tcp_reset_reaches_a_function_whose_connection_is_lent` and `a_tcp_connection_that_is_lent_carries_all_its_bytes_and_ends_cleanly`.

**64 KiB pages, or a small `wmem_default`.** The byte keeps its whole packet counted against the sender, which the kernel wakes only under a quarter of its buffer. So no byte was kept there.
Now it is given up only after a burst that may have held such a packet. If the tunnel breaks just then, the node keeps the socket open and silent, and closes it once the
process has written again. An annex can't promise that, since it may die, so on such a machine it refuses tunnels. The unit tests shrink both ends' buffers. We had no machine with 64 KiB pages.

**Left.** In that last case the reader waits, where it should throw at once. The node can't tell a blocked sender from one that has finished, since many small packets fill a
buffer as well as a few large ones, and it can't set the size of workerd's end. `with_small_buffers_a_reset_after_a_long_write_is_told_at_once` is expected to fail.
