# Followers under real losses of power

## The question, written before the run

A killed process leaves its page cache, so one machine can't show that a follower's journal is really synced. Does any confirmed write go missing when all nodes lose power at once, and what they had not synced is dropped?
And would the rig see it if one did? Five nodes are the fewest with three followers for each owner and a choice among them.

## The run

Five virtual machines of 2 cores ran a release build of "Record what a quiet process costs, and which architectures save CPU", with `--followers`. A sixth had MinIO, the coordinator and the client, and kept its power.
Twenty shops had 600 requests a second for 200 s, and every object was read back. A loss of power killed a machine's programs with their connections open, and dropped what they had not synced. It was one run.

| Second | Fault | Sealing the dead nodes' logs took |
| --- | --- | --- |
| 20, and again at 170 | All five lose power, and are back after 3 s | 0.13 to 0.24 s |
| 55 | The same, and one comes back with an empty disk | 0.13 to 0.17 s for two, and 5.2 to 5.6 s for the three that it had followed |
| 95 | All five, which come back one every 3 s | 5.4 to 9.5 s |
| 140 | Two, for 10 s | Under 0.1 s |

**No write was lost, and no answer was wrong, of 138,047 calls on 11,787 objects.** Objects stalled for 22 s or more when the nodes came back one by one, which took 15.

**The control** was a debug build whose journal is never synced (`journal-unsynced`). After one loss of power, no request was answered again. At about 70 s the coordinator said that too few followers were back, and blocked the shards.
So the rig does drop what was not synced, and a journal that has lost its writes gives errors, and not old state. That run's audit never ended.

Not tried: a disk that lies about a sync, a torn block, and a store that loses its power too.
