# A queue gave up on batches that it could not have heard from

**Found by** model testers of the services and of overload.

**How it showed.** In a store stall one message was delivered four times at once with `max_concurrency` 1, and a node grew by 1,045 MiB in 75 s. With no
fault, producers that filled the queue's admission made 187 of 600 acknowledged messages come again.

**Cause.** A lease ran out after 10 s without a renewal, whatever the reason.

- It began when the batch was picked, but the batch waited at the gate, and so renewed nothing. Every 10 s another copy joined it there.
- Renewals and verdicts shared the producers' admission and mailbox. They were refused with them, or waited behind them until their callers had left.
- It was timed by the wall clock, so a jump or a pause of the queue's own node ended all leases at once.

**Fix.** A batch's job holds a token, and its lease doesn't run while that is on the queue's node. Renewals, verdicts and the question about the latest
deploy have their own lane into the object, with no admission, since the object bounds its own batches. Leases run by the time that the queue has
listened: it takes a turn every 2 s while batches are out, and no gap counts for more than 3 s.

A related lead was true too: failures shrank the window to one batch, and a slow batch then held the queue for up to 15 minutes. Each renewal now widens it by one, up to 8.

**Tests.** In `queue::tests`: `a_batch_that_waits_at_the_gate_is_not_handed_out_again`, `a_pause_of_the_queues_own_node_ends_no_lease` and
`a_slow_batch_does_not_hold_up_a_queue_after_failures`. On a cluster, `services::queue_repeats::a_verdict_is_heard_while_producers_are_refused`.

**Cost.** None measured. No message or stored row changed.
