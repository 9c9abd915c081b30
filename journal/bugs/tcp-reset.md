# A TCP reset was read as a clean end

**Found by** a model tester of the call path: `new Response(connect(...).readable).text()` returned half of an answer whose server had reset the connection.

**Cause.** The node makes the connection, and relays it over a Unix socket. On an error it closed that socket, which the process reads as the end.

**Fix.** A Unix socket has no `SO_LINGER`, and the tunnel has no framing. But its peer gets `ECONNRESET`, after the data, if it is closed with bytes unread.
So from a `CONNECT` on, `streams/src/resetting.rs` only peeks at the latest byte. A clean end takes that byte first, and any other leaves it. An object whose gate
closes gets the same error.

Wrapping `readable` in the glue was the other way. It would have changed the socket's type for RPC and `startTls`.

**Wrong guess.** The first version also reported TLS that ends with no `close_notify`. An existing test showed that programs rely on that being an end, so it still is.

**Cost.** One more system call for each read on a process's socket, and two more in a tunnel.

**Left.** The byte keeps its whole packet counted against the sender, which would stall with 64 KiB pages or a small `wmem_default`. There, and for a connection that is
lent to an annex, a reset still reads as an end. `calls::sockets::a_tcp_reset_reaches_a_function_whose_connection_is_lent` is expected to fail.

**Tests.** `calls::ends::a_tcp_connection_that_is_reset_is_not_read_as_ended`, and the unit test beside the code.
