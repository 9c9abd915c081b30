//! The node's objects and processes, as its member sees them.

use std::{sync::Mutex, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join},
    stream::BoxStream,
};
use leasehold_control::Usage;
use leasehold_member::{Heirs, LastWords, Member, Workload};
use leasehold_model::ShardId;
use leasehold_objects::Objects;
use leasehold_peer::Peers;
use leasehold_runtime::Runtimes;
use tokio::sync::watch;

use super::{heirs::until_warm, herald::Herald, usage::Gauge};

pub struct NodeWorkload {
    peers: Peers,
    runtimes: Runtimes,
    objects: Objects,
    member: Member,
    herald: Option<Herald>,
    gauge: Mutex<Gauge>,
    /// Whether the leader may be moving shards away to relieve it, as of its last report.
    is_strained: watch::Sender<bool>,
}

impl NodeWorkload {
    pub fn new(
        member: &Member,
        peers: Peers,
        runtimes: Runtimes,
        objects: Objects,
        herald: Option<Herald>,
    ) -> Self {
        let gauge = Gauge::new(runtimes.clone()).into();
        Self {
            peers,
            runtimes,
            objects,
            member: member.clone(),
            herald,
            gauge,
            is_strained: watch::Sender::default(),
        }
    }
}

impl Workload for NodeWorkload {
    fn leave_word(&self, words: LastWords) {
        self.herald.iter().for_each(|herald| herald.tell(&words));
    }

    fn usage(&self) -> Usage {
        let catalog = self.member.catalog();
        let measured = self.gauge.lock().ok().map(|mut gauge| gauge.read(&catalog));
        let owns = |group| self.member.owners_of(group).contains(self.member.address());
        let memory =
            self.runtimes.memory_pressure(|tenant| catalog.tenant(tenant).is_some_and(|it| owns(it.group)));
        let is_busy = measured.as_ref().is_some_and(|it| it.used() > it.cores / 2.0);
        self.is_strained.send_replace(is_busy || memory > 1.0);
        self.objects.set_strained(*self.is_strained.borrow());
        Usage { memory, measured, ..Usage::default() }
    }

    fn until_objects_wait(&self, over: Duration) -> BoxFuture<'_, ()> {
        self.runtimes.until_objects_wait(over).boxed()
    }

    fn finish_work(&self, shards: Vec<ShardId>) -> BoxFuture<'_, ()> {
        let mut strain = self.is_strained.subscribe();
        Box::pin(async move {
            tokio::select! {
                _ = strain.wait_for(|is_strained| *is_strained) => {}
                () = self.objects.finish_work_in(&shards) => {}
            }
        })
    }

    fn on_recall(&self, shards: Vec<ShardId>, heirs: Heirs) -> BoxFuture<'_, ()> {
        join(self.objects.thin_out(shards), until_warm(heirs, &self.objects, &self.peers)).map(drop).boxed()
    }

    fn until_warm(&self, heirs: Heirs) -> BoxFuture<'_, ()> {
        until_warm(heirs, &self.objects, &self.peers).boxed()
    }

    fn on_urgent_recall(&self, shards: Vec<ShardId>) -> BoxFuture<'_, ()> {
        Box::pin(async move { self.objects.finish_work_soon_in(&shards).await })
    }

    fn finish_alarms(&self, shards: Vec<ShardId>) -> BoxFuture<'_, ()> {
        Box::pin(async move { self.objects.finish_alarms_in(&shards).await })
    }

    fn before_release(&self, shards: Vec<ShardId>) -> BoxStream<'_, (Vec<ShardId>, Box<dyn Send>)> {
        self.objects.hold_calls(shards).map(|(shards, held)| (shards, Box::new(held) as _)).boxed()
    }
}
