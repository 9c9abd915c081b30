# What came of the leads on the operator's tools

Model testers saw each of these once, or only read it in the code.

| Lead | Outcome |
| --- | --- |
| A backup may race a body's move | Not reproduced. `a_backup_follows_bodies_to_a_log_bucket_that_is_added_meanwhile` forces the race |
| One run with damage delivered 0 of 8 messages | Not reproduced, though we lacked that run's script. Each test in `data::procedures` ends by counting the messages that a queue delivers |
| One lost body dropped sound keys from an export | [Fixed](bugs/lost-body-drops-sound-keys.md) |
| `doctor` passed while nodes stayed "Not joined" | [Fixed](bugs/doctor-passes-unjoined-node.md) |
| An upgrade with scribes | Not tried again here. The suite has `a_region_with_scribes_is_upgraded_and_nodes_die_before_and_after` |
| Log buckets that are swapped under load | Not tried here. `data::procedures` swaps them only while no node runs |
| `accept-loss` skips data of no tenant, and a backup hides damage to it | [Fixed](bugs/old-control-bucket-erases-namespaces.md) |
| Such data's bodies never leave a retired log bucket | True, by reading. `verify` then says that the bucket is still needed, and names the namespace |
| A log bucket that was claimed, but that no node joined on, enters the map | Not tried. By reading, it then holds up a restart only as a retired one does |

The tests of the procedures also showed that when `accept-loss` asks for a removed log bucket, only the leader's log says which.
