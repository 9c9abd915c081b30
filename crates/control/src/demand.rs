//! What clients ask of a group, as the nodes that they enter at count it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A load that is this many times its usual is a surge. A node at ease has room for less.
pub const SURGE: f32 = 1.5;
/// A queue that lasts this long is standing, and is no burst that is about to clear.
pub const STANDING: Duration = Duration::from_millis(100);
/// A rate takes about this long to become usual, which is about what it takes to spread a group and see the result.
const HABIT: Duration = Duration::from_secs(4);

/// Requests a second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Requests {
    pub asked: f32,
    /// With anything but a server's error, and before the client left.
    pub answered: f32,
}

/// How far the usual rate moves towards one that has lasted this long, from 0 to 1.
pub fn habit(period: Duration) -> f32 {
    period.div_duration_f32(period + HABIT)
}
