//! Which runs a node has. For each partition that needs it, one task asks what the node's runs are, starts
//! those that are new, and ends those that are no longer listed.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::join_all;
use leasehold_bucket::Backoff;
use leasehold_member::Owner;
use leasehold_model::{Address, Incarnation, NamespaceId, ObjectKey, TenantId};
use leasehold_native::Place;
use leasehold_storage::Storage;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, watch};
use tokio_util::task::TaskTracker;

use super::{
    Workflows,
    partition::{Attend, Duties, Duty, Look, Relieve},
    run::Run,
    settings::{WorkflowSettings, runnable},
};
use crate::{cron::heirs_wait, service::Resource};

pub(super) const NUDGE: &str = "workflow.nudge";
/// How many runs a node has at once. Further instances stay queued.
const WORKFLOW_RUNS: usize = 1024;
const TENANT_RUNS: usize = 4096;
const SUSPECTS_RUNS: usize = 256;
/// For how many of those a run counts, by how often it has broken off.
pub(super) const SUSPECTS_WEIGHTS: [u32; 4] = [1, 4, 16, 64];
/// What a tenant's runs may have on their way through a node, to their partitions and back.
const TENANT_BYTES: usize = 128 << 20;
/// How many of their steps may wait. These are counted apart, or they could leave no room to hear that their runs are quiet.
const TENANT_WAITS: usize = 1 << 20;
/// Longer than a partition with runs goes between two looks.
const QUIET: Duration = Duration::from_secs(5);
const CUT_LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Runner {
    /// How to tell each partition's task to ask again, and how many instances are due.
    attended: Mutex<HashMap<ObjectKey, watch::Sender<usize>>>,
    rooms: Mutex<HashMap<(NamespaceId, usize), Weak<Room>>>,
    tenants: Mutex<HashMap<TenantId, Weak<Allowance>>>,
    /// Closed for a drain.
    pub runs: TaskTracker,
}

pub(super) struct Allowance {
    runs: Arc<Semaphore>,
    pub bytes: Arc<Semaphore>,
    pub waits: Arc<Semaphore>,
}

/// A node's room for one workflow's runs.
pub(super) struct Room {
    size: usize,
    runs: Arc<Semaphore>,
    suspects: Semaphore,
    pub tenant: Arc<Allowance>,
}

type Permits = [OwnedSemaphorePermit; 2];

impl Room {
    fn try_take(&self) -> Option<Permits> {
        Some([
            self.runs.clone().try_acquire_owned().ok()?,
            self.tenant.runs.clone().try_acquire_owned().ok()?,
        ])
    }

    async fn take(&self) -> Option<Permits> {
        Some([
            self.runs.clone().acquire_owned().await.ok()?,
            self.tenant.runs.clone().acquire_owned().await.ok()?,
        ])
    }

    /// Runs may be innocent alone, and too much for a process's memory together. So the more often one has
    /// broken off, the fewer run beside it.
    pub async fn admit(&self, crashes: u32) -> Option<SemaphorePermit<'_>> {
        let weight = SUSPECTS_WEIGHTS.iter().take(crashes as usize).next_back()?;
        self.suspects.acquire_many(*weight).await.ok()
    }

    pub fn is_crowded(&self) -> bool {
        2 * self.runs.available_permits() < self.size
            || 2 * self.tenant.runs.available_permits() < TENANT_RUNS
    }
}

/// The value for a key, which lasts as long as someone holds it.
fn shared<K: Hash + Eq, V>(all: &Mutex<HashMap<K, Weak<V>>>, key: K, make: impl FnOnce() -> V) -> Arc<V> {
    let mut all = all.lock();
    all.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
        let made = Arc::new(make());
        all.retain(|_, other| other.strong_count() > 0);
        all.insert(key, Arc::downgrade(&made));
        made
    })
}

impl Workflows {
    pub(super) async fn look(self, place: Place, Look { due, runners }: Look) {
        let node = self.partitions.node();
        let mut nudged = HashMap::new();
        for runner in runners {
            match node.member.nodes().iter().find(|it| it.incarnation == runner) {
                Some(living) => drop(nudged.insert(living.address.clone(), 0)),
                None => node.env.spawn(self.clone().relieve(place, runner)),
            }
        }
        nudged.extend((due > 0).then(|| self.chosen_node(place)).flatten().map(|address| (address, due)));
        // The next look makes up for one that is lost.
        let nudge = async |(address, due): (Address, usize)| match address == *node.member.address() {
            true => self.nudged(place, due),
            false => drop(node.env.timeout(QUIET, node.send::<()>(&address, NUDGE, &(place, due))).await),
        };
        join_all(nudged.into_iter().map(nudge)).await;
    }

    async fn relieve(self, place: Place, runner: Incarnation) {
        let node = self.partitions.node();
        if node.member.has_departed(runner) {
            node.env.sleep(heirs_wait(false)).await;
            // One that has only just joined was not on the map either.
            if node.member.has_departed(runner) {
                _ = self.partitions.call(place, Relieve(runner)).await;
            }
        }
    }

    /// Where this node's partition has its instances run.
    fn chosen_node(&self, place: Place) -> Option<Address> {
        let node = self.partitions.node();
        let (workflow, _) = runnable(&node.member.catalog(), place.key.namespace)?;
        if WorkflowSettings::of(&workflow.namespace).concurrency.is_some() {
            return self.counting_node(&workflow);
        }
        if !self.runner.runs.is_closed() {
            return Some(node.member.address().clone());
        }
        let mut others = node.member.nodes_in_region();
        others.retain(|other| other.address != *node.member.address());
        others.get(place.shard.0 as usize % others.len().max(1)).map(|other| other.address.clone())
    }

    /// A workflow with a limit on concurrency runs on one node, which can then count for all partitions.
    fn counting_node(&self, workflow: &Resource) -> Option<Address> {
        let member = &self.partitions.node().member;
        Some(match member.owner(super::places(workflow).next()?.shard)? {
            Owner::Local(_) => member.address().clone(),
            Owner::Remote { address, .. } => address,
        })
    }

    pub(super) fn may_run(&self, workflow: &Resource, settings: &WorkflowSettings) -> bool {
        let is_counting =
            || self.counting_node(workflow).as_ref() == Some(self.partitions.node().member.address());
        !self.runner.runs.is_closed() && (settings.concurrency.is_none() || is_counting())
    }

    /// `None` if this node may start no runs of the workflow.
    fn room(&self, place: Place) -> Option<Arc<Room>> {
        let (workflow, _) = runnable(&self.partitions.node().member.catalog(), place.key.namespace)?;
        let settings =
            Some(WorkflowSettings::of(&workflow.namespace)).filter(|it| self.may_run(&workflow, it))?;
        let size = settings.concurrency.map_or(WORKFLOW_RUNS, |limit| WORKFLOW_RUNS.min(limit as usize));
        let permits = |count| Arc::new(Semaphore::new(count));
        Some(shared(&self.runner.rooms, (place.key.namespace, size), || {
            let allowance = || Allowance {
                runs: permits(TENANT_RUNS),
                bytes: permits(TENANT_BYTES),
                waits: permits(TENANT_WAITS),
            };
            Room {
                size,
                runs: permits(size),
                suspects: Semaphore::new(SUSPECTS_RUNS),
                tenant: shared(&self.runner.tenants, workflow.tenant.id, allowance),
            }
        }))
    }

    pub(super) fn nudged(&self, place: Place, due: usize) {
        let (node, mut attended) = (self.partitions.node(), self.runner.attended.lock());
        if let Some(task) = attended.get(&place.key) {
            task.send_replace(due);
        } else if let Some((me, storage)) = node.member.incarnation() {
            let ((task, nudges), this) = (watch::channel(due), self.clone());
            attended.insert(place.key, task);
            node.env.spawn(async move {
                tokio::select! {
                    biased;
                    () = storage.deposed() => {}
                    () = this.attend(place, me, &storage, nudges) => {}
                    () = this.watch_for_cut(place, me) => {}
                }
                this.runner.attended.lock().remove(&place.key);
            });
        }
    }

    /// Runs that can't be given back to their partition would stand still for as long as this incarnation lived.
    async fn watch_for_cut(&self, place: Place, me: Incarnation) {
        let node = self.partitions.node();
        loop {
            node.env.sleep(CUT_LOOK_EVERY).await;
            node.member.surrender_if_cut_from(me, place.shard);
        }
    }

    /// A run ends when its sender here is dropped.
    async fn attend(
        &self,
        place: Place,
        me: Incarnation,
        storage: &Storage,
        mut nudges: watch::Receiver<usize>,
    ) {
        let env = &self.partitions.node().env;
        let (mut runs, mut permits, mut backoff) = (HashMap::new(), Vec::new(), Backoff::default());
        let mut due = 0;
        loop {
            let (room, nudged) = (self.room(place), *nudges.borrow_and_update());
            let wanted = due.max(nudged).saturating_sub(permits.len());
            permits.extend(std::iter::from_fn(|| room.as_ref()?.try_take()).take(wanted));
            let asked = Attend { by: me, room: room.as_ref().map_or(0, |_| permits.len()) };
            // A drain must wait for the runs that this may bring.
            let counted = (asked.room > 0).then(|| self.runner.runs.token());
            let Ok(Duties { runs: duties, still_due }) = self.partitions.call(place, asked).await else {
                drop((counted, std::mem::take(&mut permits)));
                if runs.is_empty() {
                    return;
                }
                runs.retain(|_, news: &mut watch::Sender<Duty>| !news.is_closed());
                backoff.wait(env).await;
                continue;
            };
            let mut before = std::mem::take(&mut runs);
            for duty in duties {
                let news = before.remove(&duty.run).unwrap_or_else(|| {
                    let (news, heard) = watch::channel(duty);
                    let (permit, workflows, storage) = (permits.pop(), self.clone(), storage.clone());
                    // With no room, as when a reply was lost, it gives the instance back.
                    let run = Run { workflows, place, duty, me, storage }
                        .go(permit.as_ref().and(room.clone()), heard);
                    env.spawn(self.runner.runs.track_future(async move { drop((run.await, permit)) }));
                    news
                });
                news.send_if_modified(|known| std::mem::replace(known, duty) != duty);
                runs.insert(duty.run, news);
            }
            drop((before, counted, std::mem::take(&mut permits)));
            (due, backoff) = (still_due, Backoff::default());
            tokio::select! {
                Some(permit) = async { room.as_ref()?.take().await }, if due > 0 => permits.push(permit),
                _ = nudges.changed() => {}
                () = env.sleep(QUIET) => if runs.is_empty() { return },
            }
        }
    }
}
