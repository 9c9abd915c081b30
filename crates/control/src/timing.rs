//! The times that nodes and coordinators must agree on.
//!
//! ```text
//! node    sends ──────────── LEASE ────────────┤
//! leader     receives ────────── EXPIRY ──────────┤ expire, seal, reassign
//! ```
//!
//! The node counts from before the leader does, and stops sooner. So its lease has ended before
//! its shards can move, unless the leader's clock runs more than 18.5% faster than its own. That
//! covers two time daemons that slew in opposite directions, each by chrony's limit of a twelfth.

use std::time::Duration;

/// How long a node may answer reads on its own word, from when it sent a renewal that was granted.
pub const LEASE: Duration = Duration::from_millis(2700);
/// How long the leader waits after the last renewal that it received.
pub const EXPIRY: Duration = Duration::from_millis(3200);
const _: () = assert!(LEASE.as_millis() * 13 < EXPIRY.as_millis() * 11, "clocks at 11/12 and 13/12");
pub const RENEW_EVERY: Duration = Duration::from_millis(500);
/// Two renewals are overdue: time to prepare for the worst, but not yet to act.
pub const SUSPICION: Duration = Duration::from_millis(1200);
/// How often an idle leader saves a slot. That answers renewals and shows standbys that it lives.
pub const HEARTBEAT: Duration = Duration::from_millis(250);
/// The same while shards are being handed over, when calls wait on the leader's being replaced.
pub const QUICK_HEARTBEAT: Duration = Duration::from_millis(100);
/// How long the leader holds a question about something that hasn't happened yet.
pub const LONG_POLL: Duration = Duration::from_secs(5);
/// How often the leader puts an anchor in each bucket.
pub const LEADERS_ANCHOR_AGE: Duration = Duration::from_secs(2);
/// Any other process puts its own if it hears of none for this long, which outlasts a change of leader.
pub const OWN_ANCHOR_AGE: Duration = Duration::from_secs(5);
