# A busy shop comes back late after a pause of the store

**Found by.** A model tester who checked a record of clients' calls, on c5f61f0.

**How it showed.** The ticket shop ran on three nodes that shared four busy cores, and MinIO was paused for 12 s. Objects should be back 2 s after the store. These are the seconds by which the longest stall outlasted the pause. No answer was wrong.

| Requests a second | c5f61f0 | 2a23c7f |
| --- | --- | --- |
| 150 | 5.1; 6.1 | 2.9; 3.1 |
| 300 | 11.7; 17.8; 16.8 | 5.2; 11.8; 11.7 |
| 300, on one node | 9.1 | 8.2 |

**Cause.** Inferred, and not traced. One node needs 8 to 9 s for the backlog on either build. With three, the leader takes that backlog for a crowd, and orders an urgent split within a second of the store's return.
The hand-over holds new calls while it waits behind the backlog, and takes about 1.5 times as long as on 2a23c7f, which cut such work. The reading back of each put may add to it: MinIO used 1.1 cores in the first 3 s, against 0.7.

**Fix.** None, and none was tried. The leader already leaves a backlog alone after a failover. The same rule for an outage of the store is the next thing to try.

**Test.** None. The tester's script ran `leasehold-check on-sale` and paused MinIO.
