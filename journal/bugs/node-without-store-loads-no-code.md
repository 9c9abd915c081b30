# A node that had lost only the store could not load some functions

**Found by** a model tester with a record of requests under faults. 0.4.0 has it too.

**How it showed.** One of three nodes was cut from the store, and stayed ready. It answered 503 for 3 to 5 of 15 cold functions, for the whole cut.

**Cause.** Each version has one node that reads it from the bucket for the whole region. That node asked nobody else.

**Fix.** For each second in which the bucket has not answered, a node asks the next one in rank.

**Rejected.** Doing the same in a read that another node has asked for. With the store down, nodes would then keep each other asking for a version that no request wanted any longer.

**Test.** `code::a_node_that_has_lost_the_store_gets_all_code_from_its_peers`.

**Cost.** Such a function starts a second late. A region's only node still has nobody to ask.
