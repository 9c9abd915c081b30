//! Stands in for a node's processes, with the figures that a test gives it.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use leasehold_control::{Measured, Usage, watch::until};
use leasehold_member::{Heirs, Workload};
use leasehold_model::ShardId;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Sim;

#[derive(Clone)]
pub(crate) struct Gauge {
    sim: Sim,
    pub measured: watch::Sender<Option<Measured>>,
    pub time_to_rest: Arc<Mutex<Duration>>,
}

impl Gauge {
    pub fn new(sim: Sim) -> Self {
        Self { sim, measured: watch::Sender::default(), time_to_rest: Arc::default() }
    }
}

impl Workload for Gauge {
    fn usage(&self) -> Usage {
        Usage { measured: self.measured.borrow().clone(), ..Usage::default() }
    }

    fn until_objects_wait(&self, over: Duration) -> BoxFuture<'_, ()> {
        until(&self.measured, move |it| it.as_ref().is_some_and(|it| it.longest_wait() > over)).boxed()
    }

    fn on_recall(&self, shards: Vec<ShardId>, _heirs: Heirs) -> BoxFuture<'_, ()> {
        self.on_urgent_recall(shards)
    }

    fn on_urgent_recall(&self, _shards: Vec<ShardId>) -> BoxFuture<'_, ()> {
        let time = *self.time_to_rest.lock();
        Box::pin(async move {
            if !time.is_zero() {
                self.sim.sleep(time).await;
            }
        })
    }
}
