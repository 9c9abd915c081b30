# Showing a node with no lease that it is current

**The problem.** A node with no lease [may serve only on a witness's word](bugs/cut-off-together.md). With every coordinator dead, that witness is the control bucket. It spoke by a
listing of `changes/`, and a listing that was blank or late passed for "no change". A model reviewer of the design read this; the simulation told both lies, but never during a check.

What is needed is a read whose *content* says that nothing newer was confirmed, on a store whose only condition is `If-None-Match`.

| Way | Why not |
| --- | --- |
| One key, overwritten with the version | A put that timed out can land later and set it back |
| Get `changes/<my version + 1>` | "Not found" is the evidence, which invariant 7 forbids as it does listings |
| Put a file, and trust a listing that shows it | It assumes that an index lags by time, and not by key |
| A file for each version, made by the node that commits it and voided by the next | The next must know every earlier one that is still good, without a listing. And a late put revives one that was deleted |
| A file for each node, which the leader voids | The leader would have to remember departed nodes for as long as they might live |
| Only the node's own log | Every change would wait for every unsealed node, so a lost region would stop all deploys |
| No bucket witness | Functions would stop whenever every coordinator is dead |

These were weighed on paper, and only the last design was built.

**Chosen: one voucher, named in the state** (`control/src/voucher.rs`, `coordinator/src/vouching.rs`). The leader puts a new file, names it in its log, waits until the nodes with leases have that, and then voids
the former. Each try of the put has a key of its own, so the one that is named has no copy still on its way. A void one is overwritten and not just deleted, so that a node learns that it is
behind, and ends its sockets, without waiting for silence.

A trap that we met on paper: a void voucher names the version of the next, and a node that then reaches that version looks current. But the next may be void too. So a void one is never evidence, and the node reads again.

A jurisdiction's [notice](bugs/dead-only-node-holds-up-changes.md) had the same flaw, with a 404. The node now makes that file itself, and reads that the leader has not emptied it.

**Cost.** A round is two puts, two entries of the leader's log, a listing and a delete, and changes that wait together share one.
On three nodes of a machine with a load average near 100, the median of 60 uploads in a row took 204 and 215 ms, against 181 and 157 ms for release 0.3.0. That set a development build against a release build, so it is an upper bound at best.
A check is one get, where it was a listing. Until an upgraded cluster reaches format 3 it goes by the listing, as its older processes do. The first voucher leaves one last file of the old kind, for a node that was cut off before it.

**Tests.** In `testing/sim/tests/stale.rs`: `a_store_that_hides_files_does_not_hide_a_change`, `whatever_befalls_the_store_and_the_leaders…` and `nodes_serve_without_coordinators_that_die_at_any_step_of_a_change`.

## Where the check is made

We looked for one place under all code, such as the pool's booking of a process. It can't be there: the version has been chosen by then. A node that catches up during the check would run that stale choice, and refusing
every choice that is no longer deployed would drop requests in an ordinary deploy. The check must come before the choice, so there is one function, `Member::check_up_to_date`, which each chooser calls.

| Code is chosen for | By |
| --- | --- |
| A client's request, also if it is then forwarded | The node where it came in |
| A service binding, and a `fetch` within the sender's zone | The caller's node |
| A cron run, a queue's batch | The node that runs it, once its process is ready |
| An object's call, alarm or socket message | No check. A change waits for an owner until its log is sealed, and nothing passes the gate after that |

workerd fires alarms and hands over socket messages by itself, so for those the gate is the only place that sees them all.
With a lease a check reads two values and the clock. Without, each step of a chain of bindings waits up to 0.1 s and one get. Calls on one stub check side by side, ahead of their turns.
