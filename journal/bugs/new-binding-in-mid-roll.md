# A deploy in mid-roll took its function down on the old nodes (open)

**Found by** a model tester of the upgrade.

**How it showed.** With one node of two upgraded, a deploy with an Analytics Engine binding succeeded, and the node of 0.2.1 answered 503 for that function. A deploy without the binding, through the new node, mended it.

**Cause.** 0.2.1 can't decode a version with a kind of binding that it doesn't know. The upgrade steps named the other two such kinds, but not this one.

**Why it is open.** The steps now name it, but tenants deploy without asking the operator. Such a deploy should be refused while a node of 0.2.1 is a member. That was not tried, for lack of time.

**Test.** None, since it needs the program of 0.2.1.
