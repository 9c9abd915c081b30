//! Every duration of this service.

use std::time::Duration;

/// Cloudflare's wait for a connection, whether it is lent or new.
pub const BORROW: Duration = Duration::from_secs(15);
/// Under the four minutes after which some networks forget a connection without a word.
pub const IDLE: Duration = Duration::from_secs(120);
/// A node that is no longer a pool's keeper frees the database's connections within this.
pub const SWEEP: Duration = Duration::from_secs(1);
/// How often a carried session asks whether its other node has left the cluster, and an idle MySQL session whether its config has changed.
pub const WATCH: Duration = Duration::from_millis(500);
/// A reset takes a few round trips. One that takes longer is behind an abandoned query.
pub const RESET: Duration = Duration::from_secs(5);
/// How long the other end of a closed connection may give no sign of life.
pub const CLOSE: Duration = Duration::from_secs(60);
/// A MySQL session that can't give its connection up, and is idle this long, may have been forgotten. `mysql2` waits 10 s to connect, and so outwaits it.
pub const FORGOTTEN: Duration = Duration::from_secs(5);
/// Each refusal by a full database makes the pool one smaller for this long.
pub const FULL: Duration = Duration::from_secs(1);
/// A draining keeper waits for its sessions. Those of requests end soon, and an object's may never.
pub const DRAIN: Duration = Duration::from_secs(5);
/// How long a node with no lease trusts a config after it has asked a witness.
pub const WITNESSED: Duration = Duration::from_secs(1);
/// By any node's clock, [`WITNESSED`] is over after this.
pub const CHANGE: Duration = Duration::from_millis(1250);
