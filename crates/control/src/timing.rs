//! The times that nodes and coordinators must agree on.
//!
//! ```text
//! node    sends ──────────── LEASE ────────────┤
//! leader     receives ────────── EXPIRY ──────────┤ expire, seal, reassign
//! ```
//!
//! The node counts from before the leader does, and stops sooner. So its lease has ended before
//! its shards can move, unless the leader's clock runs more than 6% faster than its own.

use std::time::Duration;

/// How long a node may answer reads on its own word, from when it sent a renewal that was granted.
pub const LEASE: Duration = Duration::from_millis(3000);
/// How long the leader waits after the last renewal that it received.
pub const EXPIRY: Duration = Duration::from_millis(3200);
pub(crate) const RENEW_EVERY: Duration = Duration::from_millis(500);
/// Two renewals are overdue: time to prepare for the worst, but not yet to act.
pub(crate) const SUSPICION: Duration = Duration::from_millis(1200);
/// How often an idle leader saves a slot. That answers renewals and shows standbys that it lives.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(250);
/// The same while shards are being handed over, when calls wait on the leader's being replaced.
pub(crate) const QUICK_HEARTBEAT: Duration = Duration::from_millis(100);
/// How long the leader holds a question about something that hasn't happened yet.
pub(crate) const LONG_POLL: Duration = Duration::from_secs(5);
