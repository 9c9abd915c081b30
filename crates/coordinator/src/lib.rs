//! A coordinator process: it stands by, wins a term, leads until it is deposed, and stands by again.
//!
//! Coordinators keep nothing on disk. The bucket elects the leader, fences the last one and holds
//! the state, so one coordinator is a whole quorum. The calls that they make only save time.
//!
//! Every decision is made in `leader`, a pure core. The other modules are the I/O round it: election,
//! recovery, the log and answers. Time, tasks and randomness come only from an [`Env`], so the
//! simulation runs this code unchanged.

mod ancestors;
mod answer;
mod duties;
mod election;
mod feed;
#[cfg(test)]
mod format_tests;
#[doc(hidden)]
pub mod fuzz;
mod leader;
mod leadership;
mod lengths;
mod pinger;
mod reached;
mod recover;
mod seed;
mod settling;
mod snapshots;
mod stamp;
mod standbys;
mod stored;
mod uploads;
mod vouching;
mod warm;

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use bytes::Bytes;
use leasehold_bucket::Buckets;
use leasehold_control::{
    term::Term,
    watch::until,
    wire::{Reply, Request},
};
use leasehold_model::{Address, Env, Format, Task, Transport, record::Record};
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::recover::{Saved, Unread, Unrecoverable, read_saved};
pub use self::seed::Seed;
pub use self::stamp::{TooOld, check_format};
use self::{election::Standby, leadership::Leadership};
use crate::leader::LONGEST_MOVE;

#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Where nodes reach this coordinator.
    pub address: Address,
    /// The state is written whole after this many slots, which bounds what a successor reads.
    pub snapshot_slots: u64,
    /// How often files that nothing refers to are deleted, at most.
    pub sweep_every: Duration,
    /// The fewest nodes that each group is kept on. With 1, a group is whole until its load splits it.
    pub group_width: usize,
    /// Whether all nodes run on the same cores. Nothing is then moved for its CPU.
    pub shares_cores: bool,
    /// Whether processes that started earlier may be running, and could know the bucket for an old copy.
    pub expects_objections: bool,
    /// The highest format that it reads. Only tests lower it.
    pub reads: Format,
    /// For how long no older process must have been heard before the cluster's format is raised.
    pub upgrade_wait: Duration,
}

impl CoordinatorConfig {
    /// Longer than a pause or a restart of the last older process.
    pub const UPGRADE_WAIT: Duration = Duration::from_secs(60);

    pub fn new(address: Address) -> Self {
        Self {
            address,
            snapshot_slots: 128,
            sweep_every: Duration::from_secs(30),
            group_width: 1,
            shares_cores: false,
            expects_objections: true,
            reads: Format::NEWEST,
            upgrade_wait: Self::UPGRADE_WAIT,
        }
    }
}

struct Shared {
    env: Env,
    buckets: Buckets,
    transport: Arc<dyn Transport>,
    config: CoordinatorConfig,
    leadership: watch::Sender<Option<Arc<Leadership>>>,
    /// The last term that it has seen, and where that term's leader is, if it is another.
    latest: Mutex<(Term, Option<Address>)>,
    warm: Mutex<Option<warm::Warm>>,
    /// It is decoding its first copy. A standby that has one should lead, and this one could lead no sooner anyway.
    is_warming: AtomicBool,
    stopping: watch::Sender<bool>,
    stopped: watch::Sender<bool>,
}

/// It stops, as if it had crashed, once every clone is dropped.
#[derive(Clone)]
pub struct Coordinator {
    shared: Arc<Shared>,
    _task: Arc<Task<()>>,
}

impl Coordinator {
    pub fn start(
        env: Env,
        buckets: Buckets,
        transport: Arc<dyn Transport>,
        config: CoordinatorConfig,
    ) -> Self {
        if config.expects_objections {
            buckets.withdraw_trust();
        }
        let (leadership, latest, stopping, stopped) = Default::default();
        let shared = Arc::new(Shared {
            env: env.clone(),
            buckets,
            transport,
            config,
            leadership,
            latest,
            warm: Mutex::default(),
            is_warming: AtomicBool::default(),
            stopping,
            stopped,
        });
        Self { _task: Arc::new(env.task(run(shared.clone()))), shared }
    }

    /// The term that it leads, or believes that it does.
    pub fn leading(&self) -> Option<u64> {
        self.shared.leadership.borrow().as_ref().map(|leadership| leadership.claim.term.0)
    }

    /// Answers a control message from a node.
    pub async fn handle(&self, message: Bytes) -> Bytes {
        let leadership = self.shared.leadership.borrow().clone();
        let reply = match (Request::decode(&message), leadership) {
            (Ok(request), Some(leadership)) => leadership.answer(request, &*self.shared.transport).await,
            (Ok(Request::IsLatest(term)), None) if term == self.shared.latest.lock().0 => Reply::Done,
            (Ok(_), None) => Reply::NotLeader,
            (Err(error), _) => Reply::Unreadable(error.to_string()),
        };
        reply.encode()
    }

    /// Resigns if it leads, so that a successor need not wait, and stands no more.
    pub async fn stop(&self) {
        self.shared.stopping.send_replace(true);
        let stopped = until(&self.shared.stopped, |stopped| *stopped);
        let _ = self.shared.env.timeout(LONGEST_MOVE + Duration::from_secs(2), stopped).await;
    }
}

async fn run(shared: Arc<Shared>) {
    let mut standby = Standby::new(&shared);
    loop {
        let warming = shared.env.task(warm::keep(shared.clone()));
        let (claim, sighting, head_start) = tokio::select! {
            biased;
            () = until(&shared.stopping, |stopping| *stopping) => break,
            won = standby.win() => won,
            never = standbys::report(&shared) => never,
        };
        drop(warming);
        leadership::lead(&shared, &claim, sighting, head_start, standby.held_up_at).await;
    }
    shared.stopped.send_replace(true);
}
