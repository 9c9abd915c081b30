# A cut-off node served old code and deleted tenants

## How it showed

Found by a model tester who checked records of requests, and one of tenants' isolation. A node was cut off from its peers and
coordinators, but not from clients. A deploy succeeded, and the node ran the old code for as long as the cut lasted. After `tenant
suspend` and `tenant delete` it went on serving that tenant, sockets included.

## Cause

A change stops waiting for a node whose lease is over, since the node may be dead. The node serves on without its lease, since the
coordinators may be dead. Each rule is needed, and nothing told the node which case it was in.

## Fix

The bucket tells it. A change puts an empty `changes/<state version>` before it is confirmed. A node with no lease lists that
folder after a request arrives, and refuses the request if it lacks that version 2 s later. This depends on no clock. A node that
has also not heard a coordinator for 8 s stops its processes, as it can't tell whose change it missed. One that hears nothing from
the store, the coordinators or its neighbours refuses too.

Four other ways were rejected:

- Failing the change. A dead node would fail every deploy until an operator gave it up.
- Refusing once the node's log is sealed. The leader doesn't seal every silent node, and each deploy would have to wait until the node had noticed.
- One file that is overwritten. A late put could set it back, and some stores take one write a second to a key.
- Following the control log from the bucket. That would serve the new code, but has the whole fleet read a snapshot whenever the coordinators die.

## Test

`faults::stale::it_serves_until_it_has_missed_a_change_and_then_ends_its_sockets` and
`it_runs_no_old_code_when_it_has_lost_the_store_too`. `deploy-skips-jurisdiction-owner` already passed on 0.3.0.

## Cost, and what is left

Each change costs a put, a listing and a delete. While a node has no lease, each request waits up to 0.1 s and one listing. A
cut-off node refuses every tenant once any has changed. A change made through a node of 0.2.1 leaves no file.

That fix took a silent store for an outage unless the node had lost its neighbours too. [A second one](cut-off-together.md) asks for evidence.
The listing has since given way to [a key that is read](../vouchers.md), since a blank or late one hid changes.

## Only the front door asked

A model tester found that a handler which was already running on a cut-off node went on reaching replaced code through a service binding, until the node stopped its processes.
Our test for it also caught a `fetch` within the sender's own zone. Both now ask, and so does a cron run, which we only read to have the same gap.
`faults::stale::work_that_was_running_on_it_reaches_no_old_code` tries six ways. On 0.3.0 it fails for a binding's `fetch`, its RPC and the zone. Calls to objects, alarms and socket messages were already held by the gate.
