# A shard that a dead heir had not adopted lost its whole state

**Found by** a model tester of the storage core, by reading. A storage test then showed it.

**How it showed.** A node is given a shard, and dies before or just as it adopts it. Its last segment is damaged, so all its shards are barred. That shard's state was sound, in the
estate of the owner before. But putting the segment back left it barred, and `accept-loss` made it empty.

**Cause.** The settler can't tell whether the lost segment adopted the shard, so its estate names the shard as lost. That estate then replaces the shard's source in the map, and
nothing led to the earlier one any more.

**The fix.** The leader tells the settler each shard's source. For a lost shard of which it found nothing, the settler saves that source beside the estate. An heir takes the shard
from there if the mended log shows no adoption, or if the loss is accepted. The sweep deletes nothing until then.

**Rejected.** Copying the earlier estate into the new one fails if that is unreadable just then, or has losses of its own that could still be mended.

**Test.** `a_shard_that_its_dead_heir_had_not_adopted_comes_from_the_owner_before`.

**Cost.** One more field in a request to settle, and one more file beside an estate with lost shards. Earlier builds ignore both, and behave as before.
