//! What the catalog keeps for a queue.

use leasehold_model::{
    FunctionId, NamespaceId,
    catalog::Namespace,
    service::{ResourceDetail, Settings},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct QueueSettings {
    pub delay_seconds: u32,
    pub retention_seconds: u32,
    pub paused: bool,
    pub consumer: Option<Consumer>,
}

impl Default for QueueSettings {
    fn default() -> Self {
        Self { delay_seconds: 0, retention_seconds: 4 * 86_400, paused: false, consumer: None }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Consumer {
    pub function: FunctionId,
    pub batch_size: u32,
    pub batch_wait_ms: u32,
    pub max_retries: u32,
    pub retry_delay_seconds: u32,
    pub max_concurrency: Option<u32>,
    pub dead_letter_queue: Option<NamespaceId>,
}

impl QueueSettings {
    /// `None` unless it is a queue.
    pub fn of(queue: &Namespace) -> Option<Self> {
        queue.detail.resource().filter(|detail| detail.kind == super::KIND)?.settings.read()
    }

    pub fn detail(&self) -> ResourceDetail {
        let function = self.consumer.map(|consumer| consumer.function);
        ResourceDetail { function, settings: Settings::of(self), ..ResourceDetail::new(super::KIND) }
    }
}
