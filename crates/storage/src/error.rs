//! Errors, by the caller's next move.

use std::{fmt, sync::Arc};

pub use leasehold_log::Deposed;
use leasehold_log::ReadError;
use leasehold_model::{Incarnation, ObjectKey};

use crate::format::{Malformed, frame::NEWER};

/// An object whose saved state can't be read. It is never served empty or old instead.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored state of object {object} is damaged: {cause}")]
pub struct Damage {
    pub object: ObjectKey,
    pub cause: Arc<str>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// Ask the map again.
    #[error("the object's shard is not on this node")]
    NotHere,
    /// Its shard is here, but it is a straggler. Call it there.
    #[error("the object still runs on an earlier owner")]
    At(Incarnation),
    #[error("this node has been deposed")]
    Deposed,
    #[error(transparent)]
    Corrupt(#[from] Damage),
    /// The store or the local disk failed. Try again later.
    #[error("{0}")]
    Unavailable(String),
}

impl From<Deposed> for OpenError {
    fn from(_: Deposed) -> Self {
        Self::Deposed
    }
}

/// Nothing of the change was logged, and the object's gate is closed for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    #[error("this node has been deposed")]
    Deposed,
    /// The holder's copy is not what is stored. Throw it away and open the object again.
    #[error("the change does not fit the stored object: {0}")]
    Diverged(&'static str),
}

/// Why a file in the bucket could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Damaged(Arc<str>),
    #[error("{0}")]
    Unavailable(String),
}

impl Fault {
    pub(crate) fn damaged(key: &str, cause: impl fmt::Display) -> Self {
        Self::Damaged(format!("{key}: {cause}").into())
    }

    /// A newer format is waited out like an outage: it passes when this process is upgraded.
    pub(crate) fn undecodable(key: &str, cause: Malformed) -> Self {
        if cause == NEWER { Self::Unavailable(format!("{key}: {cause}")) } else { Self::damaged(key, cause) }
    }

    pub(crate) fn opening(self, object: ObjectKey) -> OpenError {
        match self {
            Self::Damaged(cause) => Damage { object, cause }.into(),
            Self::Unavailable(cause) => OpenError::Unavailable(cause),
        }
    }
}

impl From<ReadError> for Fault {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Newer { .. } => Self::Unavailable(error.to_string()),
            _ => Self::Damaged(error.to_string().into()),
        }
    }
}

impl From<leasehold_bucket::OpenError> for Fault {
    fn from(error: leasehold_bucket::OpenError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
