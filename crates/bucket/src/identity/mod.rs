//! Which cluster a bucket belongs to, and whether two addresses lead to one live bucket.
//!
//! A copy of a bucket has every file that the original had, so no stored id can tell the two apart.
//! What tells them apart is a [`Mark`]: a process that was started on the copy left its mark there,
//! and the original never got it.
//!
//! | Key | In | Holds |
//! | --- | --- | --- |
//! | `identity` | The control bucket | A test of the secret, or the folder of a restored cluster's [`Generation`] |
//! | `keyring/<number>`, `keyring/<number>-offered` | The control bucket | Former secrets' keys, under a later secret: the [`Keyring`] |
//! | `anchors/<series>-<0 to 3>` | Any | A rising number, which shows a process that this is still its bucket |
//! | `anchors/missed-<hash of the bucket's claim>` | An old copy of any | An anchor or a slot that a running process misses there |
//! | `anchors/accepted` | The control bucket | A line for each time that the operator has gone on with an old copy |
//! | `cluster` | The control bucket | The cluster's random id |
//! | `processes/<hash of an address>` | The control bucket | The mark of the last process to start at that address |
//! | `log-buckets/<hash of a URL>` | The control bucket | The URL of a log bucket that the cluster has claimed |
//! | `owner` | A log bucket | Its cluster's id, and where that cluster's control bucket is |

mod age;
mod anchor;
#[cfg(test)]
mod anchor_tests;
mod claims;
mod entrance;
mod generation;
mod guard;
mod keyring;
mod log_bucket;
mod manner;
mod mark;
mod note;
mod series;
#[cfg(test)]
mod tests;
mod trust;

pub use age::Age;
pub use anchor::{LandedSlot, Landmark};
use bytes::Bytes;
pub(crate) use entrance::Entrance;
pub use entrance::{enter, enter_by};
pub use generation::Generation;
pub(crate) use guard::Guarded;
pub use keyring::Keyring;
use leasehold_model::record::Record;
pub use log_bucket::{claim, entry_key, is_log_bucket};
pub use manner::{Hint, after_refusal, ahead_of_looks, on_answer, with_proof};
pub use mark::Mark;
pub use note::{LastSlot, Note, Saves, accept_copy};
pub use series::Anchors;

use crate::{Bucket, BucketError};

/// Nothing, encrypted under the cluster's first secret. Every control bucket has it.
pub const SECRET_CHECK: &str = "identity";
const ANCHORS: &str = "anchors/";
const CLUSTER: &str = "cluster";
const OWNER: &str = "owner";
const LOG_BUCKETS: &str = "log-buckets/";
const PROCESSES: &str = "processes/";

#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    /// The request may be repeated.
    #[error(transparent)]
    Store(#[from] BucketError),
    /// The operator has to act.
    #[error("{0}")]
    Refused(String),
}

impl From<IdentityError> for BucketError {
    /// A refusal must never pass for a file's absence.
    fn from(error: IdentityError) -> Self {
        match error {
            IdentityError::Store(BucketError::Unavailable(cause)) => Self::Unavailable(cause),
            other => Self::Unavailable(other.to_string()),
        }
    }
}

async fn find(bucket: &Bucket, key: &str) -> Result<Option<Bytes>, BucketError> {
    match bucket.get(key).await {
        Err(BucketError::NotFound) => Ok(None),
        found => found.map(Some),
    }
}

fn decode<T: Record>(bucket: &Bucket, key: &str, bytes: &[u8]) -> Result<T, IdentityError> {
    T::decode(bytes)
        .map_err(|cause| IdentityError::Refused(format!("can't read `{key}` in {}: {cause}", bucket.url())))
}

async fn read<T: Record>(bucket: &Bucket, key: &str) -> Result<Option<T>, IdentityError> {
    find(bucket, key).await?.map(|bytes| decode(bucket, key, &bytes)).transpose()
}

/// What the key holds, after offering it `content`. It is safe to repeat.
pub async fn first_writer_wins(bucket: &Bucket, key: &str, content: Bytes) -> Result<Bytes, BucketError> {
    if let Some(stored) = find(bucket, key).await? {
        return Ok(stored);
    }
    match bucket.create(key, content.clone()).await {
        Err(BucketError::Exists) => after_refusal(find(bucket, key))
            .await?
            .ok_or(BucketError::Unavailable("a conflict with no winner".into())),
        created => created.map(|()| content),
    }
}
