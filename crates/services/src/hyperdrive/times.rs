//! Every duration of this service.

use std::time::Duration;

/// Cloudflare's wait for a connection, whether it is lent or new.
pub const BORROW: Duration = Duration::from_secs(15);
/// Under the four minutes after which some networks forget a connection without a word.
pub const IDLE: Duration = Duration::from_secs(120);
/// A node that is no longer a pool's keeper frees the database's connections within this.
pub const SWEEP: Duration = Duration::from_secs(1);
/// How often a carried session asks whether its other node has left the cluster.
pub const WATCH: Duration = Duration::from_millis(500);
/// A reset takes a few round trips. One that takes longer is behind an abandoned query.
pub const RESET: Duration = Duration::from_secs(5);
/// A closed connection counts until the database has closed it too, since its query may still run.
pub const CLOSE: Duration = Duration::from_secs(60);
/// Each refusal by a full database makes the pool one smaller for this long.
pub const FULL: Duration = Duration::from_secs(1);
/// A draining keeper waits for its sessions. Those of requests end soon, and an object's may never.
pub const DRAIN: Duration = Duration::from_secs(5);
