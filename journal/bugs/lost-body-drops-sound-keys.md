# One lost body kept sound keys out of an export

**Found by** a model tester of the operator's tools, who saw it once, with 28 keys.

**Cause.** The first damaged value ended the reading of its partition, and none of that partition's keys were listed.

**Fix.** The export goes on, names the keys that it leaves out, and still exits with 1. That costs nothing.

**Test.** `a_lost_body_keeps_only_its_own_key_out_of_an_export`.
