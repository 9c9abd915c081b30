//! Stands in for a node's processes, with the figures that a test gives it.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use leasehold_control::{Measured, Usage, watch::until};
use leasehold_member::Workload;
use tokio::sync::watch;

#[derive(Clone, Default)]
pub(crate) struct Gauge {
    pub measured: watch::Sender<Option<Measured>>,
}

impl Workload for Gauge {
    fn usage(&self) -> Usage {
        Usage { measured: self.measured.borrow().clone(), ..Usage::default() }
    }

    fn until_objects_wait(&self, over: Duration) -> BoxFuture<'_, ()> {
        until(&self.measured, move |it| it.as_ref().is_some_and(|it| it.longest_wait() > over)).boxed()
    }
}
