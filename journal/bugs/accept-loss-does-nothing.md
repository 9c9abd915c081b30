# `accept-loss` did nothing about a live node's lost pack

**Found by** a model tester of the operator's tools.

**How it showed.** A pack was deleted while its node ran. `accept-loss` reported 0 shards, and 200 objects stayed barred. The next restart barred 107 more that were unharmed.

**Cause.** It forgave only shards that had failed to be adopted. A live node has its packs' indexes in memory, so it had no such shard. Its heir could not read the index, and
so barred every shard that the pack covered.

**The fix.** `accept-loss` reads each index from the bucket again, drops what an heir could not read, and waits for a checkpoint. It takes the objects that were there from their
holders. An object with later commits that no longer fit used to stay barred; its state before the gap is now written over them, if that is 64 MiB or less.

The first version wound back every object with a gap, and so would have revived one that was deleted after the lost pack was written. Reading it again showed that.
It also waited for a checkpoint only if it had dropped something. A model tester saw it report 0 shards, and a kill 2 s later bar 50 objects. A merge from the cache
replaces a lost pack in memory first, so it now always waits.

**Tests.** `accepting_the_loss_of_a_live_nodes_pack_serves_what_is_left_and_bars_nothing_later` and the other `losses::accepting_*`.

**Cost.** The command reads every index. It also [wound back objects that were whole](accept-loss-discards-whole-objects.md). An object whose own patch is damaged, in a pack with a sound index, still needs `import --replace` or `revert`.
