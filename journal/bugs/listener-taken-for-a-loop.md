# An object that listened to another was killed as a loop

**Found by** a model tester of clients.

**How it showed.** An object opened a WebSocket to another, and computed for 5 ms on each of 100 messages a second. After a minute its process was killed for its CPU time.
So were an object that had subscribed with an RPC callback, and a Worker that only passed a busy socket on. Release 0.2.1 did the same.

**Cause.** The limit on work that yields starts again with each event. The node counted what it wrote to a process's debug port and to its outbound sockets. It counted nothing
on the connections that a process makes for its stubs, nor on a client's WebSocket.

**Fix.** On a stub's connection, each WebSocket message and each call on a passed stub is an event. So is each message from a client.

**What we rejected.** Counting every write on a stub's connection, as on the debug port. Answers would then renew the limit, and a loop that awaits calls would never be stopped.

**Cost.** A loop that yields lasts while such messages reach its process, as it does with any other traffic.

**A backlog.** An event counted when it arrived, not when it ran, so a listener that fell behind by more than its whole limit of work was still killed. In a process of objects, the glue now counts each message as it runs, in the memory
that the capture library shares with the node. A loop between the two ends of an object's own `WebSocketPair` therefore renews its limit too.

| Other way | Why not |
| --- | --- |
| A limit for each message that has arrived | A loop could save up time from a client's pings |
| Report the count in the answer to an order, as for alarms | That comes twice a second at best, so with a limit of 1 s a late answer would kill the process |

**Not covered.** A backlog in a stateless Worker, or on a facet's hibernating socket. A body's bytes are no events, so copying one long stream counts toward its request's limit.

**Tests.** In `isolation::passing`, those whose names begin with `each_` or `a_backlog_`, and `answers_to_its_own_calls_do_not_save_a_loop`.
