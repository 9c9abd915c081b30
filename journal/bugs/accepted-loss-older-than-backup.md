# `accept-loss --backup` served states that were older than the backup

**Found by.** A model tester of backups and losses.

**How it showed.** 50 counters went from 1 to 5, a backup had 5, and their region was lost with its store. The command put nothing back, and all read 1. It happened if the
tenant had moved since the last sweep, and for good in a restored cluster in which one jurisdiction had no node. The loss of one pack on a live node did the same.

**Cause.** A backup filled only objects of which nothing was left. An estate from before the move, or an older pack, counted as something.

**Fix.** [Epochs and checksums show when the backup is newer](../putting-back.md#which-state-wins).

A pack that is lost with its node leaves no word of which objects it had, so at first an older pack's state of one of them still won. The heir now marks such a shard, and all its objects are compared with the backup.

**Tests.** `losses::the_owner_before_a_lost_one_is_gone_back_to_only_if_no_backup_is_newer`, `losses::a_backup_improves_on_what_a_lost_pack_leaves_only_if_that_is_from_before_it`,
`losses::a_pack_that_is_lost_with_its_node_leaves_nothing_older_than_the_backup` and `data::damaged::what_a_live_node_has_lost_serves_neither_empty_nor_older_than_its_backup`.
