# One lost answer failed a large KV or R2 put after 30 s

**Found by** a model tester of the storage core, on 2a23c7f.

**How it showed.** A gateway lost the answer to one put of a body. A KV put of 50 KB waited 30 s and got 503. A small one, whose put is the log's, took 0.5 s.

**Cause.** The put of a body was not hedged, and its patience equalled the client's limit, so it was sent once. So were a deploy's puts of code, assets and the history.

**Fix.** All four are sent again once they have stood still for a second, plus an allowance for their size.

**Cost.** A second put of the same bytes when the store is slow.

**Test.** `a_large_put_and_a_deploy_outlast_one_lost_answer_for_each_kind_of_file`.
