//! What a process's `queue` handlers have said of their messages so far. `glue/verdicts.js` prints it.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::Line;
use crate::events::QueueMessage;

/// A line may be read after its batch's outcome, while the message's next attempt runs.
fn key_of(message: &QueueMessage) -> String {
    format!("{}:{}", message.id, message.attempts)
}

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
    messages: &'a [QueueMessage],
}

impl Verdicts {
    pub fn listen<'a>(&'a self, messages: &'a [QueueMessage]) -> Hearing<'a> {
        self.said.lock().extend(messages.iter().map(|it| (key_of(it), None)));
        Hearing { verdicts: self, messages }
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
        self.messages
            .iter()
            .filter(|it| said.get(&key_of(it)) == Some(&Some(true)))
            .map(|it| it.id.clone())
            .collect()
    }
}

impl Drop for Hearing<'_> {
    fn drop(&mut self) {
        let mut said = self.verdicts.said.lock();
        self.messages.iter().for_each(|it| _ = said.remove(&key_of(it)));
    }
}
