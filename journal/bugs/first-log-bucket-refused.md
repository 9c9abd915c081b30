# An old copy of the control bucket refused the cluster's first log bucket

**Found by** a model tester of the operator's tools, on real processes. 0.4.0 has it too.

**How it showed.** The control bucket went back to a copy from before the first log bucket, and the manual's steps were followed. Every node exited, saying that its log bucket belonged to another cluster. With no log bucket they started, and served every object old.

**Cause.** A cluster draws its id, the file `cluster`, at its first claim. The copy had none to match the log bucket's `owner`.

**Fix.** A node's [note](old-control-bucket-misses-log-buckets.md) puts the file back. With no note, an accepted copy that has no id takes the one in an `owner` that names its address. It must have code, and files in that log bucket, so that a cluster which was founded or restored at the address takes none.

Drawing the id at the founding would not help the copies that exist.

**Cost.** One more get as a node with a log bucket starts.

**Test.** `a_new_node_on_the_first_log_bucket_leads_an_accepted_copy_there`.
