# An object that listened to another was killed as a loop

**Found by** a model tester of clients.

**How it showed.** An object opened a WebSocket to another, and computed for 5 ms on each of 100 messages a second. After a minute its process was killed for its CPU time.
So were an object that had subscribed with an RPC callback, and a Worker that only passed a busy socket on. Release 0.2.1 did the same.

**Cause.** The limit on work that yields starts again with each event. The node counted what it wrote to a process's debug port and to its outbound sockets. It counted nothing
on the connections that a process makes for its stubs, nor on a client's WebSocket.

**Fix.** On a stub's connection, each WebSocket message and each call on a passed stub is an event. So is each message from a client.

**What we rejected.** Counting every write on a stub's connection, as on the debug port. Answers would then renew the limit, and a loop that awaits calls would never be stopped.

**Cost.** A loop that yields lasts while such messages reach its process, as it does with any other traffic.

**Not covered.** An event counts when it arrives, not when it runs. A listener that falls behind by more than its whole limit of work is still killed. With a limit of 1 s on a saturated
machine the first case was killed after 28 s, probably for that reason. `a_backlog_of_short_messages_is_not_taken_for_a_loop` shows it with 500 messages sent at once, as an expected failure.
No fix was tried. The node can't see when an event runs, and a limit for each message that has arrived would let a loop save up time from a client's pings. A body's bytes are no events, so copying one long stream counts toward its request's limit.

**Tests.** In `isolation::passing`, the three whose names begin with `each_`, and `answers_to_its_own_calls_do_not_save_a_loop`.
