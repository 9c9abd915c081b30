# The janitor began a pass while its last still ran

**Found by** a model tester who read the code, as a lead.

**How it would show.** Each pass lists and holds the whole folder of a deleted namespace, so a large one would be listed many times at once. It was not tried on a real store.

**Cause.** The register asked for a pass every 30 s, and knew nothing of those that it had started.

**Fix.** A pass holds a token, and none begins while that lives.

**Test.** `table::janitor::tests::a_pass_begins_only_once_the_last_has_ended`.
