//! Stands in for a node's processes, with the figures that a test gives it.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use leasehold_control::{Measured, Usage, watch::until};
use leasehold_member::{LastWords, Workload};
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Clone, Default)]
pub(crate) struct Gauge {
    pub measured: watch::Sender<Option<Measured>>,
    /// What its herald would say.
    pub last_words: Arc<Mutex<Option<LastWords>>>,
}

impl Workload for Gauge {
    fn leave_word(&self, words: LastWords) {
        *self.last_words.lock() = Some(words);
    }

    fn usage(&self) -> Usage {
        Usage { measured: self.measured.borrow().clone(), ..Usage::default() }
    }

    fn until_objects_wait(&self, over: Duration) -> BoxFuture<'_, ()> {
        until(&self.measured, move |it| it.as_ref().is_some_and(|it| it.longest_wait() > over)).boxed()
    }
}
