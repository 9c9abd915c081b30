//! How long work waits on a node for a core or for a process. Waits for the store are no part of it.

use std::{ops::Add, time::Duration};

use serde::{Deserialize, Serialize};

/// About what a request has waited on one node over the last 200 ms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    pub micros: u32,
    /// Set as soon as it passes [`Self::TARGET`], and cleared only after a second under half of that.
    pub is_high: bool,
}

impl Delay {
    /// A write passes three nodes, and its slowest hundredth wait several times the mean.
    pub const TARGET: Duration = Duration::from_millis(10);

    pub fn wait(self) -> Duration {
        Duration::from_micros(self.micros.into())
    }
}

/// Of two waits, one after the other.
impl Add for Delay {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { micros: self.micros.saturating_add(other.micros), is_high: self.is_high || other.is_high }
    }
}
