# One rotten bit in `anchors/accepted` kept every node from starting

**Found by** a model tester of the operator's tools, on real processes. It was in no release.

**How it showed.** A bit of that file was flipped on MinIO's disk. A node that restarted was never ready, and logged nothing.

**Cause.** MinIO answers for a rotten file as for an outage, and a starting node waited for the file even when its note fitted the bucket.

**Fix.** If the file keeps failing while the bucket answers and fits the note, the node names it and starts. A backup does without it too.

**Cost.** Each start takes 12 s more until the file is deleted.

**Test.** `a_rotten_record_of_acceptances_stops_only_a_start_on_a_copy_and_no_backup`.

**What is left.** That tester saw a rotten `control/format`, `control/reached` or dead node's `-signposts` keep a restarted cluster from serving for 35 s, once each, on 0.4.0 too. We have not traced those.
