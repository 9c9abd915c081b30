//! Runs the production log, storage and control code as a whole cluster, on one thread and on
//! simulated time. A seed picks the cluster's shape, its faults and the order of every step, so a
//! failure replays exactly.
//!
//! | Module | Stands in for |
//! | --- | --- |
//! | `executor`, `machine` | Processes, which pause and crash at any step, and their drifting clocks |
//! | `network`, `store` | Links that are cut, and a store whose requests are lost, late or repeated |
//! | `lies` | A store that hides files or ignores conditions |
//! | `swaps` | A store whose address leads to another bucket for a while |
//! | `host` | The object host and its workerd |
//! | `clients`, `history` | Callers, and the check of all that they are told |
//! | `faults`, `scribes`, `seeded` | Bad luck, and the run: safety throughout, then convergence |
//! | `scenes`, `moves` | In runs of their own: bad luck that chance would seldom put together |
//! | `disk`, `followers` | In runs of their own: followers' disks, which lose power, go back in time or stay away |
//! | `wound_back` | In runs of its own: an operator who puts back an old copy of the control files |
//! | `travel` | Those who take bookmarks, and go back to them |
//! | `handover` | In runs of its own: one workerd, as its objects leave it |

mod clients;
mod cluster;
mod dice;
mod disk;
mod effort;
mod executor;
mod faults;
mod followers;
mod gauge;
mod handover;
mod history;
mod host;
mod lies;
mod machine;
mod moves;
mod network;
mod scenes;
mod scribes;
mod seeded;
mod store;
mod swaps;
mod travel;
mod upgrade;
mod wound_back;

pub use clients::Clients;
pub use cluster::{Cluster, Shape};
pub use executor::{ProcessId, Sim, Violation, current_step};
pub use handover::{HAND_OVER_FLAWS, run_hand_over};
pub use lies::Lie;
pub use network::{CutKind, Side};
pub use scenes::Scene;
pub use seeded::{Report, run_seed};
pub use store::Weather;
pub use swaps::StandIn;
pub use wound_back::run_wound_back;

/// The broken variants that the simulation must catch, with what each gets wrong.
pub const FLAWS: [(&str, &str); 75] = [
    ("no-seal", "a dead node's log is read without being sealed"),
    ("plain-puts", "slots are put without a condition"),
    ("412-as-success", "a refused put is taken for an earlier attempt of one's own"),
    ("confirm-out-of-order", "a slot is confirmed while an earlier one is in flight"),
    ("no-second-look", "a seal that fell into a trimmed slot is taken for the end"),
    ("seal-collected", "clean-up deletes a log's seal"),
    ("early-reply", "output doesn't wait for the commits before it"),
    ("hearer-goes-free", "an object's output doesn't wait for the commits that it has heard of"),
    ("hearsay-goes-free", "what an object has heard of is passed to a third as if it were saved"),
    ("heir-owes-nothing", "nobody writes the undos of a dead node's last commits"),
    ("bookmark-in-tail", "a bookmark names a state that no fold has ended at"),
    ("no-lease-check", "reads are answered on a lease that has run out"),
    ("earlier-put", "a read is confirmed by a put that was sent before it"),
    ("output-after-release", "an object answers after its shard was released"),
    ("commit-after-release", "an object commits after its shard was released"),
    ("shared-pack-deleted", "an owner deletes a pack that other shards still use"),
    ("reads-on-own-lease", "a straggler's read doesn't ask its shard's owner"),
    ("passes-on-receipt", "a straggler answers once the heir has its commits, before they are saved"),
    ("takes-after-dropping", "an heir logs the commits of a straggler that it has dropped"),
    ("takes-after-release", "an heir takes a straggler's commits after its own release"),
    ("list-outlives-seal", "a dead heir's estate lists the stragglers that it had dropped"),
    ("settlement-forgets-list", "a dead heir's estate lists no stragglers"),
    ("checkpoint-forgets-list", "an heir's list is trimmed away with its log"),
    ("one-put-shortcut", "a straggler's output goes ahead to a neighbour, which is on another log"),
    ("straggler-hears", "a straggler's process hears of commits that are unsaved in its node's log"),
    ("straggler-joins-hearsay", "a straggler commits at once in a process that had heard of such commits"),
    ("process-asks-no-heir", "a process's own output doesn't wait for its stragglers' owners"),
    ("heir-ignores-list", "an heir opens objects that still run on the old owner"),
    ("second-move-forgets", "an heir's release doesn't list the stragglers that it was given"),
    ("release-forgets", "a released shard is missing from its dead owner's estate"),
    ("unread-block-is-empty", "an index block that is not in memory is taken for empty"),
    ("missing-sheet-is-empty", "a sheet that is not found is taken to list no objects"),
    ("far-alarms-stay-stored", "the alarms that a sheet lists are never read"),
    ("silent-heir-was-empty", "a shard whose heir died before logging is taken for empty"),
    ("two-leaders", "two standbys both seal the last term, and both lead"),
    ("unsealed-term", "a new leader doesn't seal the last term"),
    ("early-grant", "a lease is granted before the leader has shown that it still leads"),
    ("early-expiry", "a node is expired while its lease runs"),
    ("refusal-is-death", "a node is taken for dead once its port refuses the leader"),
    (
        "any-herald-counts",
        "the herald of a copy of a machine is believed, though the original has renewed since",
    ),
    ("deploy-skips-silent", "a deploy doesn't wait for a silent node that still serves its objects"),
    ("prepared-end-unchecked", "what was read of a silent node's log counts though the log has grown since"),
    ("trusts-listing", "a log ends where its listing does"),
    ("trusts-404", "a dead node's file is lost as soon as it is not found"),
    ("no-second-mark", "a node without a lease trusts the store to refuse its put"),
    ("report-ignored", "a log may end before what its node reported as saved"),
    ("early-receipt", "a scribe answers before the batch is saved"),
    ("roster-counts-unsaved", "new scribes confirm before the segment that names them is saved"),
    ("old-roster-counts", "the old scribes confirm after a segment has named others"),
    ("roster-without-batches", "the segment that names new scribes leaves out what the old ones hold"),
    ("any-log-counts", "a receipt counts though it is for another of the scribe's logs"),
    ("roster-before-seal", "a sealer goes by the roster from before the log's last segment"),
    ("scribes-unsealed", "shared logs are read without being sealed"),
    ("silent-log-is-empty", "a shared log that is slow to read is taken for empty"),
    ("one-scribe-read", "only one of the two shared logs is read"),
    ("shortest-copy", "only the batches that both scribes saved are kept"),
    ("gap-is-the-end", "an owner's batches end where a shared slot can't be read"),
    ("trim-confirmed", "a scribe drops batches that are confirmed, but not in their owner's log"),
    ("trim-being-put", "a scribe drops batches that are only on their way to their owner's log"),
    ("early-retirement", "a scribe empties a sealed log that an owner still needs"),
    ("sweep-asks-nobody", "the sweep deletes a dead scribe's log that a roster names"),
    ("fold-mid-segment", "a fold ends in the middle of a segment"),
    ("follower-answers-early", "a follower answers before the batch is on its disk"),
    ("one-follower-confirms", "one follower's answer confirms a batch"),
    ("ended-stream-answers", "a follower goes on answering for a stream that it has deposited"),
    ("stream-dropped", "a follower drops a stream that has ended, with no deposit"),
    ("one-vote-too-few", "one deposit of three is taken for all that was confirmed"),
    ("silent-follower-is-empty", "a follower that makes no deposit is taken to have had nothing"),
    ("old-disk-votes", "a deposit counts though it ends before what the roster noted"),
    ("damaged-journal-votes", "a deposit counts though entries are missing from its journal"),
    (
        "quiet-owner-notes-nothing",
        "a disk from any time since the owner's last write passes for the true one",
    ),
    ("last-vote-unawaited", "deposits from disks are believed at once, without the last follower's"),
    ("early-format", "the cluster's format rises while a node can't read it"),
    ("no-look", "whatever answers at a bucket's address is believed"),
    (
        "look-after-failure",
        "a store is believed for a while after its anchor was seen, unless a request fails",
    ),
];
