# A lost region's bucket stalled a healthy region's objects

**Found by** a model tester of the storage core.

**How it showed.** A node had inherited shards from a region whose bucket then went down. Its own tenants' cold objects waited for that bucket, and when it died or drained they stalled for over 60 s.

**Causes.** All buckets shared 128 turns for reads, and a read of the dead one kept its turn for 10 s. And an heir adopted no shard of an estate until it had read, or given up on, every pack's index.

**Fix.** Each bucket has its own turns. An adoption that takes over 250 ms reads its estate again, and goes on in parts, one for each set of buckets that its shards need.
To divide every adoption from the start would cost each a round trip.

**What we missed.** A model tester of the fix found the same mistake in large objects' turns, for opening and for streaming. A healthy object of 10 MB stalled for 26 s, and one file from the dead bucket stopped all streaming.
Those turns are now kept for each set of buckets that an object is read from.

**Cost.** One more read in a slow adoption. A node can have 128 reads open to each bucket, and about 220 MiB of large objects' units in memory for each such set.

**A lead that we could not turn into a bug.** With that bucket down, a merge that includes one of its packs fails again and again. We expected the node's own packs to pile up.
After 60 folds an heir still needed under 30 reads, since merges prefer the small new packs. We changed nothing.

**Tests.** `lost_region` in the tests of storage.
