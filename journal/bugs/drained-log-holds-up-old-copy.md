# A start on an old control bucket waited a minute for a log that it didn't need

**Found by** the simulation, once another change had redrawn its seeds.

**How it showed.** The copy was from the middle of a drain, after which the node had erased its log. Its shards had no owner 60 s after the start. Nothing was lost.

**Cause.** The leader had found the drain's estate, and given it to the settler. But that turned to it only after reading the missing log 60 times.

**Fix.** It leaves those shards out after the first reading. That costs nothing.

**Test.** `a_log_that_is_gone_is_not_waited_for_if_its_node_has_left_an_estate`.
