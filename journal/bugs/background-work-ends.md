# An object's background work ended within 140 s

**Found by** a model tester of clients.

**How it showed.** An object accepted a job of 200 steps of a second, and answered. The job stopped at step 137 to 139, with no error, whether it was a `waitUntil` loop, an outbound WebSocket,
a streamed `fetch` or calls on another object. No saved write was lost. An object that was called every 20 s finished. Stock workerd stops too.

**Cause.** Every 70 s, workerd drops the objects that have no client and were last called over 70 s ago (`take_expired` in `server/actor.rs`). Cloudflare keeps an object with pending work.
workerd's public source declares that flag, `durable_object_io_tasks_prevent_eviction`, and reads it nowhere.

**Wrong guess.** We had written that the node can't see such work. It [can](../pending-work.md).

**Fix.** The node wakes an object that has work every 36 s.

**Test.** `objects::work::an_object_stays_alive_for_the_work_that_cloudflare_keeps_it_for`, which takes 150 s.
