//! The one number that says what a cluster's processes may write and send.
//!
//! Each process says the highest that it reads, and the leader raises the cluster's number once all
//! of them read a higher one. It never falls, and a process that reads less is refused. So whatever
//! the last release would misread, a stored file, a catalog's variant or a message, is written only
//! once the cluster's number has reached that of the release that brought it.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Format(pub u16);

impl Format {
    pub const FIRST: Self = Self(1);
    /// Shared logs, and groups past the first 512. Every process that is admitted reads it.
    pub const V0_3: Self = Self(2);
    /// Everything that release 0.4 added.
    pub const V0_4: Self = Self(3);
    /// Everything that release 0.5 added.
    pub const V0_5: Self = Self(4);
    /// Everything that release 0.6 added.
    pub const V0_6: Self = Self(5);
    /// The highest that this build reads.
    pub const NEWEST: Self = Self::V0_6;

    /// What a process reads that doesn't say, as those of 0.3.0 don't.
    pub fn unsaid() -> Self {
        Self::V0_3
    }

    /// Refuses a feature that a cluster in this format can't have yet.
    pub fn require(self, needed: Self, feature: &str) -> Result<(), FormatTooLow> {
        let refusal = || FormatTooLow { feature: feature.into(), needed, current: self };
        (self >= needed).then_some(()).ok_or_else(refusal)
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "{feature} needs cluster format {needed}, and this cluster is in format {current} until its upgrade \
     is finished; `leasehold status` shows what it waits for"
)]
pub struct FormatTooLow {
    feature: String,
    needed: Format,
    current: Format,
}
