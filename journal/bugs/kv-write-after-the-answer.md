# A KV read missed a write that its node's request made in `waitUntil`

**Found by** the model that fixed [writes during an answer](kv-write-after-headers.md), as what its fix left.

**How it showed.** A forwarded request answered, wrote a key in `waitUntil`, and called a webhook. A read through the node where it had entered then got the old value, for up to 1 s.

**Cause.** News of writes travelled with the answer, which had ended.

**Fix.** A process's requests share its connections to the node, so nothing says which one a write is for. The node remembers who has forwarded it each tenant's requests in the last 30 s, which is as long as such work lasts.
If a process of that tenant has used `waitUntil`, a write returns only once all of them have heard of it, or 1 s has passed, after which their copies are read anew.

| Option | Why not |
| --- | --- |
| The entry node reads past its cache for 30 s | Any function that logs in `waitUntil` would lose the cache, and its hot keys would swamp their owners |
| The key's owner tells those who have read it | It would forget them at each move, and doesn't know who keeps an older copy for an outage |

**Test.** `services::kv::a_read_follows_a_write_that_a_forwarded_request_makes_after_its_answer`.

**Cost.** For such a tenant, a KV write takes a round trip more, to as many nodes as forward to this one. Writes made meanwhile share the next. For 30 s after one of those nodes dies, each takes 1 s. This was not measured on a large cluster.
