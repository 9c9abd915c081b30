//! Looks for the slot that a note names, and gives a note up if the store answers, but never for the files that it names.
//!
//! Some stores report a rotten file as an outage, and nobody puts an ended series again.

use super::{Anchored, Known, Lack, Landmark};
use crate::{BucketError, store::measured};

const FAILURES_BEFORE_A_TEST: u32 = 8;
const TESTS: u32 = 4;

impl Anchored {
    pub(super) fn goes_by_note(&self) -> bool {
        self.known(|known| known.is_noted) == Some(true) || self.recalled_slot().is_some()
    }

    fn recalled_slot(&self) -> Option<Landmark> {
        self.knowledge.recalled.lock().slot.clone().filter(|_| self.is_control)
    }

    /// The note may be old, and its slot trimmed. So that counts only if the log is seen to end before it.
    pub(super) async fn lack_of_recalled(&self) -> Result<Option<Lack>, BucketError> {
        let Some(slot) = self.recalled_slot() else { return Ok(None) };
        if self.lacks(&slot).await? {
            let log = slot.key.trim_end_matches(|letter| letter != '/');
            let last = measured("look", self.store.list(log)).await?.into_iter().map(|file| file.key).max();
            if last.is_some_and(|last| slot.first_key <= last && last < slot.key) {
                return Ok(Some(Lack::Slot(slot)));
            }
        }
        self.knowledge.recalled.lock().slot = None;
        Ok(None)
    }

    pub(super) async fn lack_of_readable(&self) -> Result<Option<Lack>, BucketError> {
        let lack = self.lack().await;
        let is_suspect = lack.is_err() && self.goes_by_note();
        let failures = {
            let mut state = self.state.lock();
            state.note_failures = if is_suspect { state.note_failures.saturating_add(1) } else { 0 };
            state.note_failures
        };
        if failures < FAILURES_BEFORE_A_TEST { lack } else { Box::pin(self.test_note()).await }
    }

    async fn test_note(&self) -> Result<Option<Lack>, BucketError> {
        for _ in 0..TESTS {
            match self.lack().await {
                Err(failure) if !failure.is_throttling() => {}
                answer => return answer,
            }
            if let Some(lack) = self.lack_of(None, false).await? {
                return Ok(Some(lack));
            }
        }
        tracing::error!(bucket = %self.url, "a file in `anchors/` can't be read; going on without this node's note");
        self.known(|known| *known = Known::default());
        self.knowledge.recalled.lock().slot = None;
        Ok(None)
    }
}
