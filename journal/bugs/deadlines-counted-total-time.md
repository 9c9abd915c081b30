# Requests that shared a narrow link failed together, for ever

**Found by** model testers of the storage core, the services and the backups, as four bugs.

| On a sound store | Before | After |
| --- | --- | --- |
| 60 objects of 10 MB are restored at 12.5 MB/s | None back after 102 s | All back after 71 s, with 829 MB read |
| One object writes 20 MB at 5 MB/s | Never saved; 7 nodes deposed | Saved in 8 s; none deposed |
| Twelve R2 puts of 16 MiB at 5 MB/s | None saved | All saved |
| `backup` at 1.25 MB/s | Nothing copied | All 168 MB copied |

**Cause.** Every limit counted total time: 30 s in the HTTP client, 10 s for a read of a pack with its wait for a turn, and 0.5 s before a log put
was sent again and reported as failing. A shared link makes every request slow at once. So all timed out together, and copies took what was left of the link.

**The fix.** A request reports each piece of its body that moves (`bucket/src/progress.rs`). The client's limit, hedged copies, a log's stall and each caller's
patience all count from the last movement. A read waits for its turn as long as those before it move.

**What made it hard.** Handing bytes to a socket is not progress. The kernel takes megabytes at once on a local proxy, so a whole segment vanished from sight.
`TCP_NOTSENT_LOWAT` stops that, but the library's client doesn't expose its sockets, so the connections are now our own. Pieces that are taken in the first 50 ms
don't count either, or each copy sent down a dead connection would make a node that is cut off look well.

**Rejected.** Assuming a slowest rate needs no signal, but at 1 MB/s a node that is cut off in a large write would keep its shards for over 15 s. One signal for the whole
bucket would hide the single dead connection that hedging is for.

**Tests.** `narrow_link::*` in the storage tests, and `an_upload_is_seen_to_move_as_the_store_takes_it`.

**What the fix broke.** A model tester attacked it at once, and found two things.

- One read that crawled at 50 KB/s stalled a failover for 44 s, since a request that moved got no copy. It now gets one, for three times its patience, and a process
  has two such at once. On a bad connection the copy wins, and on a narrow link it wastes little. The test is `a_request_that_crawls_on_a_free_link_is_overtaken`.
- A node that alone had a narrow link [kept its shards](slow-uplink-keeps-shards.md).

**Cost.** Through a proxy that the environment names, uploads keep the kernel's large buffers.
