//! What a process's `queue` handlers have said of their messages so far. `glue/verdicts.js` prints it.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::Line;

#[derive(Default)]
pub(crate) struct Verdicts {
    /// Whether each message that the process has is acknowledged. As in workerd, the first word on it counts.
    said: Mutex<HashMap<String, Option<bool>>>,
    /// Cancelled once the process has gone, and all that it printed has been read.
    pub all_heard: CancellationToken,
}

/// Listens for the messages of one batch.
pub(crate) struct Hearing<'a> {
    verdicts: &'a Verdicts,
    ids: Vec<String>,
}

impl Verdicts {
    pub fn listen(&self, ids: Vec<String>) -> Hearing<'_> {
        self.said.lock().extend(ids.iter().map(|id| (id.clone(), None)));
        Hearing { verdicts: self, ids }
    }

    /// False if the line is for the function's log.
    pub(super) fn note(&self, line: &Line) -> bool {
        let Some(words) = line.message.strip_prefix("__leasehold_verdict ") else { return false };
        let (mut said, is_ack) = (self.said.lock(), words.starts_with("ack "));
        for id in words.split(' ').skip(1) {
            if let Some(first) = said.get_mut(id) {
                first.get_or_insert(is_ack);
            }
        }
        true
    }
}

impl Hearing<'_> {
    pub fn acks(&self) -> Vec<String> {
        let said = self.verdicts.said.lock();
        self.ids.iter().filter(|id| said.get(*id) == Some(&Some(true))).cloned().collect()
    }
}

impl Drop for Hearing<'_> {
    fn drop(&mut self) {
        let mut said = self.verdicts.said.lock();
        self.ids.iter().for_each(|id| _ = said.remove(id));
    }
}
