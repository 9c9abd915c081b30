//! The fenced log: numbered, write-once slots in a bucket, with one writer.
//!
//! The writer confirms only a contiguous prefix of slots. Anyone can end the log by putting a seal
//! in its first free slot. The writer can never fill that slot, so it can never confirm anything
//! after it, however long it was paused and whatever its clock says.

mod entry;
#[doc(hidden)]
pub mod fuzz;
mod mark;
mod seal;
mod search;
mod writer;

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, Hint, Landmark};
use leasehold_model::{Env, Slot, flaw};

pub use entry::Entry;
pub use leasehold_bucket::{first_answer, hedged};
pub use mark::{Marked, OpenMark};
pub use seal::SealedLog;
pub use writer::{Deposed, LogWriter, MAX_WINDOW, Progress};

/// The size of a seal. Every segment is longer.
pub const SEAL_BYTES: u64 = entry::HEADER_BYTES as u64;

/// A slot that can't be read. Outages are waited out, so they are not among these.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("{key} has been trimmed")]
    Trimmed { key: String },
    /// The store did not find it, which proves nothing.
    #[error("{key} is missing from the bucket")]
    Missing { key: String },
    #[error("{key} is damaged")]
    Damaged { key: String },
    #[error("{key} was written by a newer release of Leasehold")]
    Newer { key: String },
}

/// Where a log is. Its methods wait for as long as the store is down.
#[derive(Clone)]
pub struct Log {
    env: Env,
    bucket: Bucket,
    prefix: std::sync::Arc<str>,
    reported: Slot,
    seen: Option<Slot>,
}

impl Log {
    /// The slots are the files in the folder `prefix`, such as `logs/7f3a`.
    pub fn new(env: Env, bucket: Bucket, prefix: &str) -> Self {
        Self {
            env,
            bucket,
            prefix: format!("{}/", prefix.trim_end_matches('/')).into(),
            reported: Slot(0),
            seen: None,
        }
    }

    /// This log, whose writer has said that the slots below `saved` are saved. It is never taken to
    /// end before that, so a put that the store has lost shows as a missing slot.
    #[must_use]
    pub fn reaching(self, saved: Slot) -> Self {
        Self { reported: if flaw("report-ignored") { Slot(0) } else { saved }, ..self }
    }

    /// This log, in which a segment has lately been seen at `slot`. That only shortens the search for its end.
    #[must_use]
    pub fn seen_at(self, slot: Option<Slot>) -> Self {
        Self { seen: slot, ..self }
    }

    pub fn key(&self, slot: Slot) -> String {
        format!("{}{:016x}", self.prefix, slot.0)
    }

    /// Reads a slot. In a log that is not sealed, only slots below some segment's `saved_through`
    /// are known to count, and a seal may be a stray one in a trimmed slot.
    pub async fn read(&self, slot: Slot) -> Result<Entry, ReadError> {
        let key = self.key(slot);
        match hedged(&self.env, 0, || Hint::NotFound.of(self.bucket.get(&key))).await {
            Ok(bytes) if entry::Header::is_newer(&bytes) => Err(ReadError::Newer { key }),
            Ok(bytes) => Entry::decode(slot, bytes).ok_or(ReadError::Damaged { key }),
            Err(_) => Err(ReadError::Missing { key }),
        }
    }

    /// Reads a slot that is known to be in the saved prefix.
    pub async fn payload(&self, slot: Slot) -> Result<Bytes, ReadError> {
        match self.read(slot).await? {
            Entry::Segment { payload, .. } if payload == search::SIGNPOST => {
                Err(ReadError::Trimmed { key: self.key(slot) })
            }
            Entry::Segment { payload, .. } => Ok(payload),
            // A seal below the end fell into a slot that had been trimmed.
            Entry::Seal => Err(ReadError::Missing { key: self.key(slot) }),
        }
    }

    /// The slots that the store lists, in order. It may leave any of them out.
    pub async fn slots(&self) -> Vec<Slot> {
        let files = hedged(&self.env, 0, || self.bucket.list(&self.prefix)).await.unwrap_or_default();
        let number = |key: &str| u64::from_str_radix(key.strip_prefix(&*self.prefix)?, 16).ok();
        files.iter().filter_map(|file| number(&file.key)).map(Slot).collect()
    }

    /// Deletes every segment of a sealed log whose end nobody needs to find again. The seals stay,
    /// since its writer may only be paused.
    pub async fn keep_only_seals(&self) -> Result<(), BucketError> {
        let files = self.bucket.list(&self.prefix).await?.into_iter();
        let segments = files.filter(|file| file.size > entry::HEADER_BYTES as u64 || flaw("seal-collected"));
        self.bucket.delete(segments.map(|file| file.key).collect()).await
    }

    /// Deletes the log, seals and all. Only its writer can know that it will confirm nothing more.
    pub async fn erase(&self) -> Result<(), BucketError> {
        let files = self.bucket.list(&self.prefix).await?;
        self.bucket.delete(files.into_iter().map(|file| file.key).collect()).await
    }

    /// The same, but only if every segment has been deleted already. Returns whether they had.
    pub async fn erase_if_emptied(&self) -> Result<bool, BucketError> {
        let files = self.bucket.list(&self.prefix).await?;
        if files.iter().any(|file| file.size > entry::HEADER_BYTES as u64) {
            return Ok(false);
        }
        self.bucket.delete(files.into_iter().map(|file| file.key).collect()).await.map(|()| true)
    }

    /// A mark is a small file beside the slots.
    fn mark_key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    async fn put_mark(&self, name: &str) {
        let key = self.mark_key(name);
        let put = || self.bucket.put(&key, Landmark::SEALED);
        while hedged(&self.env, 0, put).await.is_err() {}
    }

    async fn has_mark(&self, name: &str) -> bool {
        let key = self.mark_key(name);
        hedged(&self.env, 0, || Hint::NotFound.of(self.bucket.get(&key))).await.is_ok()
    }

    async fn delete(&self, slots: impl Iterator<Item = Slot>) -> Result<(), BucketError> {
        self.bucket.delete(slots.map(|slot| self.key(slot)).collect()).await
    }
}

#[cfg(test)]
mod narrow_tests;
#[cfg(test)]
mod sight_tests;
#[cfg(test)]
mod tests;
