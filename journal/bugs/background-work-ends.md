# An object's background work ends within 140 s (open)

**Found by** a model tester of clients.

**How it showed.** An object accepted a job of 200 steps of a second, and answered. The job stopped at step 137 to 139, with no error, whether it was a `waitUntil` loop, an outbound WebSocket,
a streamed `fetch` or calls on another object. No saved write was lost. An object that was called every 20 s finished. Release 0.2.1 and stock workerd stop too.

**Cause.** Every 70 s, workerd drops the objects that have no client and were last called over 70 s ago (`take_expired` in `server/actor.rs`). Cloudflare
[keeps an object with pending work](https://developers.cloudflare.com/changelog/post/2026-10-01-pending-io-keep-alive/) from date 2026-10-01. workerd's public source declares that flag,
`durable_object_io_tasks_prevent_eviction`, and reads it nowhere.

**Why it is open.** No fix was tried. The node could hold a stub for each object with pending work, but it can't see that work. Holding one for every object, or turning eviction off for
the namespace, would change when all idle objects leave memory. [Compatibility](../../docs/compatibility.md#functions) lists the difference.

**Test.** None. It is stock workerd's behaviour, and takes 140 s to show.
