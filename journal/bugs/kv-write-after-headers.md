# A KV read missed a write that had come through its own node

**Found by** a model tester who read the journal, which admitted it.

**How it showed.** A function streamed its answer, wrote a key, and said so in the body. The client's next read, through the same node, got the old value from that node's cache.

**Cause.** The first request had been forwarded. News of its writes travelled in the answer's headers, which had already gone.

**Fix.** The node that runs a forwarded request looks for new writes of the tenant before each piece of the body, and tells the entry node first (`ingress/src/late_news.rs`). If that
node can't be told, the piece waits 1 s, after which a copy is read anew anyway. Trailers would have cost no round trip, but a client can act on a piece long before the end, and a body of known
length ends before its trailers.

**Test.** `services::kv::a_read_follows_a_write_that_a_forwarded_request_makes_while_it_streams`.

**Cost.** A round trip for each piece of a forwarded answer that follows a write of its tenant on that node. The envelope has a new field, `entry`, which 0.2.1 ignores and doesn't send.
Work after the last byte is in [kv-write-after-the-answer.md](kv-write-after-the-answer.md).
