# `cache.match` throws when its node's data folder has been deleted (open)

**Found by.** A model tester of release 0.2.1, with a record of requests.

**How it showed.** Requests that were under way when the folder went got "internal error" from `cache.match`, where a miss is promised. KV, R2 and objects gave retryable errors.

**Cause.** By reading: the process's socket to its node is a file in that folder, and workerd turns a failed connection of the cache into that error. The node then drains and exits.

**Fix.** None has been tried. It needs the sockets outside the data folder, or glue round `match`.

**Test.** `services::odd_values::a_cache_match_misses_when_its_node_has_lost_its_folder`, an expected failure.
