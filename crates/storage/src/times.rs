//! This crate's fixed times. Those that tests change are in [`Options`](crate::Options).

use std::time::Duration;

// Saving

/// The least time from one batch to an empty one, whose only use is to prove that the log is open.
pub const EMPTY_GAP: Duration = Duration::from_millis(20);
/// How long commits that nothing waits for are kept back, so that those which follow from them share their put.
pub const UNWANTED_FOR: Duration = Duration::from_millis(5);
/// How long a batch that scribes have may stay out of the node's own log.
pub const UNLOGGED_FOR: Duration = Duration::from_secs(1);
/// The least time between segments that stand in for scribes who don't answer.
pub const FALLBACK_GAP: Duration = Duration::from_millis(100);
/// A batch that goes only to scribes costs two messages and no put, so there may be 1,000 a second.
pub const MESSAGE_COST: Duration = Duration::from_millis(1);
/// Scribes get at least this long to answer for a batch, before the node's own log takes it.
pub const LEAST_PATIENCE: Duration = Duration::from_millis(50);
/// While a batch is slow to be saved, checks for the seal go ahead of it this often, so that it need not wait for one too.
pub const CHECK_AHEAD_EVERY: Duration = Duration::from_millis(500);
/// A read that takes this long may mean that the store is gone, which only a put would show the leader.
pub const SLOW_READ: Duration = Duration::from_millis(500);
/// It leaves a failover enough of the 15 s for which objects may stall.
pub const LONGEST_CRAWL: Duration = Duration::from_secs(9);

// Scribes

/// An owner's rate of batches changes without an event, so its need for scribes is judged this often.
pub const ROSTER_LOOK_EVERY: Duration = Duration::from_millis(500);
/// How long a scribe that failed is passed over.
pub const SHUNNED_FOR: Duration = Duration::from_secs(5);
/// How long an owner keeps its scribes once it is no longer busy.
pub const LINGER: Duration = Duration::from_secs(5);
/// A scribe that takes this much longer than a few puts is replaced.
pub const SILENCE: Duration = Duration::from_millis(500);
/// The other scribe hides a put that takes no longer than this, so a copy of it would gain nothing.
pub const HIDDEN_DELAY: Duration = Duration::from_millis(30);
/// After this long with no batches, a slot is written to say what is no longer needed.
pub const TIDY_AFTER: Duration = Duration::from_secs(1);
/// A trim costs requests, so a shared log gets one no more often than a node folds.
pub const TRIM_EVERY: Duration = Duration::from_secs(4);

// Followers

/// An owner leaves its followers after [`LINGER`], so a stream that is silent for this long is of no more use to it.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(10);
/// How long the last follower is waited for, if another's vote comes from its disk. With the lease and the fold, it fits
/// the 15 s for which objects may stall.
pub const LAST_VOTE_PATIENCE: Duration = Duration::from_secs(5);
/// Followers confirm nothing more once a segment has been on its way for this long, which bounds what only disks hold.
pub const UNSAVED_BEHIND_FOLLOWERS: Duration = Duration::from_secs(4);

// Alarms

/// Each pause is an eighth longer than the last, so an alarm outwaits a fault by about an eighth of its length.
pub const FIRST_ALARM_RETRY: Duration = Duration::from_secs(2);
/// So an alarm rings within a minute of the end of even a long fault.
pub const LONGEST_ALARM_RETRY: Duration = Duration::from_secs(60);
/// The wall clock may jump, so it is read at least this often.
pub const LONGEST_SLEEP: Duration = Duration::from_secs(1);
/// Each try reads all of a sheet's index blocks.
pub const DAMAGED_ALARMS_RETRY: Duration = Duration::from_secs(10);

// Packs

/// A read then gives up, since a caller is waiting for an answer.
pub const READ_PATIENCE: Duration = Duration::from_secs(10);
/// Twenty reads this far apart outlast a store that denies a file for 2 s.
pub const BETWEEN_READS: Duration = Duration::from_millis(100);
/// Waiters for a block read it in turn. Without this, each would add its own 2 s to the queue.
pub const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// A block that goes unused for one to two of these is dropped, so an idle node holds none.
pub const CACHE_GENERATION: Duration = Duration::from_secs(15);
/// How long a damaged pack is left alone before a merge tries it again.
pub const QUARANTINE: Duration = Duration::from_secs(600);
/// A running object may be waiting for the pages, so a failed read is soon repeated.
pub const ARRIVAL_RETRY: Duration = Duration::from_millis(250);
/// How long a holder that is wanted back may wait for a unit. The pack's store may be down while the node's own is
/// not, and a release waits for every holder in its shards.
pub const LEAVING_PATIENCE: Duration = Duration::from_secs(5);

// Changes of owner

/// Calls wait for an adoption, so a brief fault of the store should cost them little.
pub const FIRST_ADOPTION_RETRY: Duration = Duration::from_millis(250);
/// An adoption that takes this long may be waiting for a bucket that only some of its shards need.
pub const SLOW_ADOPTION: Duration = Duration::from_millis(250);
/// The end of an outage is noticed within this.
pub const ADOPTION_RETRY_IN_OUTAGE: Duration = Duration::from_secs(1);
/// A file that an operator puts back is found within this.
pub const LONGEST_ADOPTION_RETRY: Duration = Duration::from_secs(10);
/// Sound objects wait for a second reading, so it is short, but it outlasts a stray "not found".
pub const BETWEEN_READINGS: Duration = Duration::from_millis(500);
/// Nobody waits for a swept log's seals to be deleted.
pub const BETWEEN_LOOKS: Duration = Duration::from_secs(30);

// Stragglers

/// A party reports this often, and a round waits no longer at the heir.
pub const PARTY_HEARTBEAT: Duration = Duration::from_millis(250);
/// An heir drops a party that it doesn't hear for this long. It is just over a lease, so that a pause which a node
/// survives costs its stragglers nothing.
pub const PARTY_SILENCE: Duration = Duration::from_secs(4);
/// The old owner waits longer, so that an heir which has died is expired first.
pub const HEIR_SILENCE: Duration = Duration::from_secs(6);
/// Its process's outputs wait meanwhile. It outlasts a change of leader on a slow store.
pub const PARTY_WITHOUT_OWNER: Duration = Duration::from_secs(15);
/// What a round and each party with news in it take of a node's pace, which is several times their CPU.
pub const ROUND_COST: Duration = Duration::from_micros(250);
pub const REPORT_COST: Duration = Duration::from_micros(4);
/// How far a node that has been quiet may go ahead of that pace.
pub const ROUNDS_AHEAD: Duration = Duration::from_millis(20);

// History

/// Cloudflare's. A deleted object's last step is kept for this long, whatever a node is told to keep.
pub const LONGEST_RETENTION: Duration = Duration::from_secs(30 * 86_400);
/// A busy object's commits within this time share one undo, which bounds what its history costs. Undos that are read
/// from packs wait as long for each other, so that they can share a put.
pub const HISTORY_GRAIN: Duration = Duration::from_secs(1);
/// History is tidied this long after a failover, a move or a deletion, when nothing waits for those any more.
pub const HISTORY_DELAY: Duration = Duration::from_secs(10);
/// A bookmark needs a fold, which costs about ten puts, and tenants may ask for one with every request.
pub const BETWEEN_FORCED_FOLDS: Duration = Duration::from_millis(500);
/// A client's "now" may be this far ahead of the node's.
pub const NOT_YET_FUTURE: Duration = Duration::from_secs(5);
/// Each group that was written costs a put in this time, and each search reads the files of as long.
pub const SORT_EVERY: Duration = Duration::from_secs(120);

// Commands

/// A command can't wait for ever, so it takes a bucket that is silent for this long to be down.
pub const LONGEST_OUTAGE: Duration = Duration::from_secs(30);
/// Most reads by a command end sooner, and then cost no look at their bucket.
pub const OUTAGE_LOOK_EVERY: Duration = Duration::from_secs(5);
