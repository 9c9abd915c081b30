//! The second fence, for a store that has stopped honouring conditions: a mark beside the slots, which a sealer
//! overwrites before it puts any seal.
//!
//! Such a store may deny a file too, so the writer goes by what the mark says, and never by its absence. The writer's
//! own put of it may land late:
//!
//! 1. The writer puts "open", hears nothing, and puts it again.
//! 2. A sealer overwrites that.
//! 3. The first put lands.
//!
//! So each put says something else, and only the one that was answered counts.

use std::time::Duration;

use bytes::Bytes;
use leasehold_bucket::{Backoff, BucketError, Hint, Landmark};
use leasehold_model::{Slot, flaw};

use crate::{Log, entry::HEADER_BYTES, hedged};

pub(crate) const SEALED: &str = "-sealed";
const PUT_LIMITS: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
/// These break the first fence, which the simulation could not show while the second one held.
const FENCE_FLAWS: [&str; 11] = [
    "no-second-mark",
    "no-seal",
    "plain-puts",
    "412-as-success",
    "confirm-out-of-order",
    "no-second-look",
    "seal-collected",
    "earlier-put",
    "scribes-unsealed",
    "ended-stream-answers",
    // No flaw: it shows that the first fence is enough on a store that honours conditions.
    "first-fence-alone",
];

/// What a writer has put in its log's mark.
#[derive(Clone)]
pub struct OpenMark(Bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Marked {
    /// Every slot that was saved before the mark was read will be below the log's end.
    Open,
    Sealed,
    Unknown,
}

impl Log {
    /// The result counts only once the caller knows that nobody had begun to seal the log when this returned.
    pub async fn mark_open(&self) -> OpenMark {
        let (key, mut limits, mut backoff) = (self.mark_key(SEALED), PUT_LIMITS, Backoff::default());
        loop {
            let mark = Bytes::from(format!("open {:016x}\n", self.env.random()));
            if let Ok(Ok(())) =
                self.env.timeout(limits.next_pause(), self.bucket.put(&key, mark.clone())).await
            {
                return OpenMark(mark);
            }
            backoff.wait(&self.env).await;
        }
    }

    pub async fn read_mark(&self, own: Option<&OpenMark>) -> Marked {
        if FENCE_FLAWS.into_iter().any(flaw) {
            return Marked::Open;
        }
        let key = self.mark_key(SEALED);
        match hedged(&self.env, 0, || Hint::AnyAnswer.of(self.bucket.get(&key))).await {
            Ok(mark) if mark == Landmark::SEALED => Marked::Sealed,
            Ok(mark) if own.is_some_and(|own| own.0 == mark) => Marked::Open,
            Err(_) if flaw("absent-mark-is-open") => Marked::Open,
            _ => Marked::Unknown,
        }
    }

    /// For a sealer, which has put the mark. It offers the same again, so a store that takes that has lost nothing.
    pub(crate) async fn are_conditions_honoured(&self) -> bool {
        let key = self.mark_key(SEALED);
        let offer = || Hint::AnyAnswer.of(self.bucket.create(&key, Landmark::SEALED));
        hedged(&self.env, 0, offer).await == Err(BucketError::Exists)
    }

    pub(crate) fn landmark(&self, slot: Slot, entry: &[u8]) -> Landmark {
        Landmark {
            key: self.key(slot),
            header: entry[..HEADER_BYTES].into(),
            first_key: self.key(Slot(0)),
            mark_key: self.mark_key(SEALED),
        }
    }
}
