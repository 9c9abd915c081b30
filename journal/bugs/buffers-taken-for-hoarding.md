# Slow downloads and compressed sockets ended their function's process

**Found by** a model tester of clients.

**How it showed.** 500 slow downloads of one R2 file got a process killed for its memory, though its code held nothing. So did 700 proxied downloads, and 2,500 WebSockets with
`permessage-deflate` that a Worker passed on to objects. Release 0.2.1 did the same.

**Cause.** workerd holds about 1.6 MB for an answer whose reader is slow, and 360 KB for a compressed socket. The watchdog allowed 128 KiB for a request, and more only for
[uploads](waiting-uploads-end-process.md).

**Fix.** One account, `Buffers`, covers all three, by the most that a process has had at once. An answer counts once it has passed 16 KiB, whether it goes to a client or to the caller of a
service binding or object. The allowance is at most the node's memory budget, since the budget spares a process that has the node to itself.

**What we rejected.** Allowing 2 MiB for every request. Idle sockets would then give code that hoards 5 GB.

**Cost.** A process that has had 1,000 large answers at once may use 2 GiB more until it ends. The node's budget still counts all of it, so a node that is short of memory still kills a greedy
tenant's process, where refusing new downloads would be kinder.

**Tests.** In `isolation::passing`, the two whose names begin with `slow_downloads`, and `compressed_sockets_are_not_taken_for_their_functions_memory`.
