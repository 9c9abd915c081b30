//! What a process needs from whoever calls it through its debug port.

use std::sync::Arc;

use futures::future::BoxFuture;

use crate::{Buffers, EventCount, life::Life};

pub struct DebugPort(pub(crate) Arc<Life>);

impl DebugPort {
    /// Writes to the port must be counted, or busy objects are taken for loops.
    pub fn events(&self) -> EventCount {
        self.0.events.clone()
    }

    /// So must its large answers, or they are taken for hoarding.
    pub fn buffers(&self) -> Buffers {
        self.0.buffers.clone()
    }

    pub fn has_spans(&self) -> bool {
        self.0.traced_share.is_some()
    }

    /// A call that is answered but not yet ended looks like pending work, so `end` is awaited before each look for that.
    pub fn end_answered_calls_with(self, end: impl Fn() -> BoxFuture<'static, ()> + Send + 'static) {
        *self.0.end_answered_calls.lock() = Some(Box::new(end));
    }
}
