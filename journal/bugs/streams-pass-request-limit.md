# Streamed answers did not count against a tenant's limit

**Found by.** A model tester of release 0.2.1, of tenants' isolation.

**How it showed.** Under a limit of 10 requests, 60 clients held answers open.

**Cause.** A request stopped counting at its headers.

**Fix.** Its place goes with its body, until the last chunk has left the node.

**Test.** `ingress::bodies::a_streamed_answer_counts_against_its_tenants_limit_until_it_ends`.

**Cost.** A tenant with over 2,048 event streams on one node needs its limit raised. WebSockets are still not counted.

**What is left.** A model tester of this fix found that a client which leaves with megabytes of its upload unread keeps its place until the answer's next write. Its close is queued behind the upload, so the node can't see it sooner without reading what the Worker may yet want.
