# Four seconds of a wrong clock did lasting harm

**Found by** a model tester of the design's assumptions.

**How it showed.** A node's clock was an hour ahead for 4 s. A KV key with half an hour to live was deleted, a message was held for an hour, and a cron
was silent for an hour.

**Cause.** The services acted on the machine's wall clock, and saved its readings. S3 refuses requests signed so far out, but that only delayed the commits
until the clock was right again.

**Fix.** The services' clock (`model/src/env/witnessed.rs`) runs on by the steady clock after a jump of 2 s or more. It then writes an empty file under `probes/`,
reads the time that the store gave it, and follows the jump only if that brings it nearer to the store's. The API has the same clock, since its sweep shuts out
old uploads for good by the time of day. That lead was read and not reproduced.

A model tester of the fixes found that an idle queue was still woken by the machine's clock, and so late while that was behind. The services' alarms now go by theirs.

| Option | Why not |
| --- | --- |
| Mend saved times that are too far ahead | A deleted key can't be mended, and a message may be due a day ahead by right |
| Follow a jump once it has lasted some minutes | A machine that was frozen and then set right would write expiry times that are already past |
| Ask the other nodes | A cluster may have one node |

**Tests.** `services::clock::an_hour_ahead_expires_no_key_and_holds_no_message`, and `witnessed::tests` for corrections in both directions.

**Cost.** Three store requests every 5 s while a node disbelieves its clock. A wrong clock at the start, and one that the store shares, are in
[wrong-clock-at-start.md](wrong-clock-at-start.md).
