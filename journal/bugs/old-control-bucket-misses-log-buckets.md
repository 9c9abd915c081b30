# A leader on an old control bucket missed whole log buckets

**Found by** a model tester of [the first fix](old-control-bucket-empties-objects.md), and by the model that made it.

**How it showed.** Objects that had moved since the copy were served old or empty, in two ways. Their log bucket was newer than the copy, and no node had started on it. Or the leader was cut from it.

**Cause.** The leader read only the buckets in its map, and only by itself. After 3 s it went on without one.

**Fix.**

- The leader has each log bucket mention every other, under `log-buckets/`. A survey returns those, and the control bucket's own claims, which a node makes before it joins. The leader adds the ones that it lacks, and reads them too. `verify`, `backup` and `export` take such a mention as a sign of an old control bucket.
- If its own survey takes over 1.2 s, the leader also asks a node of that bucket for one. It goes on without a bucket only if none of its nodes can write there. It no longer settles a node whose bucket is unread.
- A node's note has the control bucket's `cluster` and `log-buckets/`, and the node puts them into a copy that has been accepted. Only `accept-copy` allows this, since the operator deletes such a file to give a bucket up.
- `accept-copy` marks the copy as swept by a later map, so the next leader waits for every log bucket that it knows. The next sweep overwrites that.

**What is left.** The leader still misses a log bucket if the copy knows none and no node has its old disk or starts on it, or if shards left the control bucket for one that is down and `accept-copy` was never run.

**Wrong guess.** We held that no design could notice either, since all in reach is as after a loss of power. A model tester refuted that, but for a start with no old disk and no `accept-copy`.

**Cost.** Each term, a read for each pair of log buckets. After `accept-copy`, a log bucket that is down or removed holds up every shard. A survey has one more listing. A node reads those files as it starts, and for each new log bucket. A restarted cluster whose leader is cut from a bucket with only nodes of 0.4.0 waits for the cut to end.

**Tests.** `an_accepted_copy_waits_for_a_log_bucket_that_is_down`, `an_accepted_copy_goes_on_without_a_log_bucket_that_is_given_up`, `a_nodes_note_leads_an_accepted_copy_to_its_first_log_bucket`, `an_object_that_went_to_a_bucket_which_the_copy_never_knew_is_not_served_old` and `a_leader_on_an_old_copy_that_is_cut_from_a_log_bucket_follows_the_moves_there`.
`a_clusters_first_log_bucket_is_found_though_no_node_starts_on_it` is expected to fail.
