# A half-sent put holds its key on MinIO

**Found by** a model tester with network namespaces and a checker of histories. One half is fixed, and one is open.

**Cause.** MinIO's `putObject` takes the key's lock before it reads the body of a conditional put, and keeps it until the body ends or its idle timeout of 30 s passes.
Reads and other puts of that key wait.

## After a cut: fixed

**How it showed.** After 14 s without the store, objects came back 15 s after it did. A half-sent put sat in TCP's back-off, and its copies waited for its lock.

**The fix.** Connections to the store set `TCP_RTO_MAX_MS` to one second. Objects were then back after 0.7 to 1.1 s. Closing the stalled connection would be worse: the reset is
lost in the cut, and MinIO waits out its 30 s. The option needs Linux 6.15. Older kernels behave as before.

## After a machine is lost: open

**How it shows.** The seal must go in the very slot that the dead put holds, so the node's objects stall for 30 s.

| Way out | Why not |
| --- | --- |
| Seal the next slot, and leave that one out | A locked slot can't be told from a confirmed one that is slow to read |
| Ask a listing, which takes no lock | It makes absence into evidence, on the fence itself |
| Put the payload under its own key, and claim the slot at the same time | A sealer that finds the claim without the payload has to fence the payload's key too |
| The same, one after the other | Sound, and not built. Every write would take two round trips and two puts, in a format that 0.2.1 takes for damage |
| A multipart upload with one part, and the condition on its completion | The likeliest fix, and not built. See below |
| Refuse such a store at start | A cluster of 0.2.1 that followed its manual could not roll. The only test is to leave a put half sent and wait, so even a store that is set up right would add 5 s to every start |

**Multipart.** In the source of MinIO's release of 2025-01-20, `CompleteMultipartUpload` checks the condition under the key's lock, and its small body has been read by then.
The stored file is the same, so 0.2.1 can read and seal it. A script tried it on that release. With a part half sent, a seal took 18 ms, and the late completion got 412.
A file of 8 KB took 7 to 10 ms in three requests, where a put took 2 to 5 ms.

It would have to carry every slot of over a packet, which is most of them, and only on a store that a probe shows to hold keys. The probe of conditions would have to race it too.
That changes the fence for every cluster on default MinIO, and there was no time left to run the fault tests on it. It would also end the 15 s after a cut on kernels before 6.15,
which has the same cause.

`MINIO_IDLE_TIMEOUT=5s` keeps the stall within 15 s, and the manual asks for it.

**Tests.** `faults::store::a_machine_is_lost_in_mid_put` has that setting. The same test `_on_minio_with_its_default_timeout` is an expected failure.
