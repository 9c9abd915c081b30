# One rotten anchor kept every node from restarting

**Found by** a model tester of [the note on a node's disk](restart-on-an-old-copy.md), on real processes. It was in no release.

**How it showed.** One bit of the newest anchor was flipped in MinIO while the cluster was down. No node served in 45 s, or logged why.

**Cause.** MinIO answers for a rotten file as for an outage. A node waited for its note's anchors with no limit, and an ended series is never put again.

**Fix.** After eight failed looks, a node reads those anchors and the bucket's first one in turn, four times. If only the first is ever answered, it logs an error and drops its note for that bucket.

**Cost.** That start notices no old copy.

**Test.** `a_rotten_anchor_stops_no_start`.
