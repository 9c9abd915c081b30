# A paused cron run sent a request beside its heir

**Found by** CI, in `services::cron::a_run_finishes_once_and_never_beside_another_whatever_happens_to_its_node`, and for service
bindings by a model tester of the services.

**How it showed.** The old run's step 7 arrived after the new run's step 19. That is 9 s into the fault, when the paused node resumes.
Through a service binding it happened every time.

**Cause.** There were two.

- The gate was asked when the node read a request from the process. The request then waited for a name, a connection or a shard's owner,
  and nothing asked again. For an object that is enough: a late reply is still a right one. A late step of a cron run is an overlap.
- A service binding's callee ran in the visitors' pool, which has no gate.

**Fix.** The run's gate has a brake (`streams/src/brake.rs`, `cron/fence.rs`). It is asked before every write to an outside socket, and before
every step of a binding's request or of the start of a call on an object. It lets go if the node has its lease, or passed the gate within
the last 3 s. An heir waits 3.75 s before it repeats a run, which makes those seconds safe; without it no cron could run while no coordinator
leads. Callees get processes of their own, keyed by the runner's incarnation and behind the same gate.

We first meant to give each run its own callee processes, ending with it. That would have cut the callees' `waitUntil` work short. The first fix
cut it all the same, in a drain, whose hand-over closes the gate; a model tester of the fixes found that. Waiting for that work first would have added 30 s to a drain.
Instead the fence is lifted once a draining node has saved the end of its last run (`a_drain_lets_a_finished_runs_callee_finish_its_later_work`).

**Test.** `services::cron_fence::a_paused_run_sends_nothing_more_by_a_slow_dial_or_a_service_binding`. CI's failure needs the pause to fall
within a dial, which on loopback takes well under a millisecond. The test's server has a full accept queue, so the dial lasts until the node
has been paused. Before the fix it failed 3 runs of 3, each time by both ways; after it, none of 3. CI's own test showed no overlap in 4 runs before the fix or
8 after, so it proves nothing either way. Half of those runs, on both builds, failed on a machine with a load of over 200, in their set-up or with a store that had stopped answering.

**Cost.** A repeated run starts 3.75 s later. On a node with no lease, a run stood still while a pass of the gate took over 3 s. That was 1 s at first, which a model
tester of the fixes showed to stop runs on a store that answers in 0.6 s. We expected 3 s to cover answers in 1.1 s, and it did not. [cron-run-stands-still.md](cron-run-stands-still.md) has the fix. A function that crons call has one more process, and its output waits for the node's gate. Its `waitUntil` work is cut if the node is deposed.

**What no check on the sender can stop.** Bytes that the kernel already has, or a pause in the instant between the check and the write. For a
call within the cluster, or to a route's origin, that instant includes the hand-over to the connection's own task. What has reached an object, or
a function by its hostname, is that receiver's own work.

**No fix is possible for those.** A request that has left the node can be delayed for any time: by the kernel's retransmissions, a proxy, or the receiver's own queue. The receiver is the
tenant's choice and checks no epoch, and a paused node can't withdraw anything. The heir sees the same in two cases: the old node is dead with nothing on its way, or is paused with a request on its way. It must repeat the run in
the first, after some finite wait, so it does in the second, and the request can arrive later than that. Only never repeating a run avoids it, and that loses runs. `TCP_USER_TIMEOUT` would bound the kernel's part alone, and
under the heir's 3.75 s it would cut honest uploads to a server that stops reading for that long.

A second model, which wrote none of this, tried to refute that, and could not. A watchdog outside the node could reset its sockets, but is paused with its machine, and can't recall what the receiver has read. Sending every request through a
second node moves the same race there. A header with the run's attempt helps only a receiver that checks it, and tenants' programs are unchanged. In `bytes_that_a_paused_run_had_sent`, the receiver simply reads late. That test runs as an expected failure, and the limit is among the
[assumptions](../../docs/promises.md#clocks).
