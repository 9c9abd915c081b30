# A cluster that had retired a log bucket stayed down after a loss of power

**Found by** a model tester of the roll. It was a regression of [the fix for old control buckets](old-control-bucket-empties-objects.md).

**How it showed.** Nothing had gone back, but `status` said that the control bucket seemed old, and every shard waited for a bucket that had been removed.

**Cause.** The leader waited for every bucket if an owner's files did not show one of its shards. That is absence taken for evidence: the owner may have died before it heard of the shard, and one of 0.4.0 leaves no note.

**Fix.** A shard's last trace in a bucket goes only in a sweep. So each sweep first puts its map's version in `sweeps/last` there, and the leader waits only if that is later than its own map.
A store that refuses that put, as a full one does, has only its packs swept.

| Option | Why not |
| --- | --- |
| Hold only the shards that have no trace | They would still wait for ever |
| Go on once the store says that the bucket doesn't exist | A region that is merely down would still hold the others |

**Cost.** One put for each bucket in each sweep. Sweeps by 0.4.0 left no such word. A cluster that has really gone back still waits for a removed bucket, and `status` says what to do.

**Tests.** `a_bucket_that_is_gone_holds_up_no_restart_though_an_owner_never_heard_of_its_shards`. `an_old_state_gives_out_no_shard_while_the_bucket_that_it_has_gone_to_is_down` has the other side, and `data::retiring::*` end with a loss of power.
