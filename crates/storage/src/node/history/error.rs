//! Why an object was not taken back. Tenants read these.

use crate::{Deposed, Fault, OpenError};

/// Nothing was changed, unless the outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryError {
    #[error("This cluster keeps no history.")]
    NotKept,
    #[error("This cluster keeps no history until its upgrade is finished.")]
    NotYetKept,
    #[error("That is not a bookmark. One has groups of 8, 8, 8 and 32 hexadecimal digits.")]
    NotABookmark,
    #[error("That bookmark is of another object or database, or it was mistyped.")]
    Foreign,
    #[error("That is before the history begins, at {}.", time(*.0))]
    TooEarly(u64),
    #[error("That time is in the future. It is now {}.", time(*.0))]
    InFuture(u64),
    /// With the time of the commit that can't be taken back, or zero at the start of the history.
    #[error("The history does not lead back to that moment{}.", gap(*.0))]
    Gap(u64),
    #[error("That state is larger than the present one, and this account is over its storage quota.")]
    OverQuota,
    #[error("Stored data is damaged: {0}")]
    Damaged(String),
    /// Try again.
    #[error("The history can't be read at the moment: {0}")]
    Unavailable(String),
    /// Ask the map again.
    #[error("The object has moved. Try again.")]
    NotHere,
    #[error("The object's node was lost, so it may or may not have been restored.")]
    OutcomeUnknown,
}

impl HistoryError {
    /// Whether the same request would fail again.
    pub fn is_lasting(&self) -> bool {
        !matches!(self, Self::Unavailable(_) | Self::NotHere | Self::OutcomeUnknown)
    }
}

fn time(ms: u64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(ms.cast_signed()).unwrap_or_default()
}

fn gap(ms: u64) -> String {
    if ms == 0 { String::new() } else { format!(": it has a gap before {}", time(ms)) }
}

impl From<Deposed> for HistoryError {
    fn from(_: Deposed) -> Self {
        Self::NotHere
    }
}

impl From<Fault> for HistoryError {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Damaged(cause) => Self::Damaged(cause.to_string()),
            Fault::Unavailable(cause) => Self::Unavailable(cause),
        }
    }
}

impl From<OpenError> for HistoryError {
    fn from(error: OpenError) -> Self {
        match error {
            OpenError::NotHere | OpenError::At(_) | OpenError::Deposed => Self::NotHere,
            OpenError::Corrupt(damage) => Self::Damaged(damage.cause.to_string()),
            OpenError::Unavailable(cause) => Self::Unavailable(cause),
        }
    }
}
