//! Chooses the scribes that an owner sends its batches to. Any choice is safe, at any time.
//!
//! A sealer reads only the roster in the last segment. So the segment that names a new roster holds
//! every batch so far, and its own last batch goes to no scribe. Batches are confirmed in order, so
//! nothing counts in the new logs until that segment is saved, and a sealed owner can't get new ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::future::join_all;
use leasehold_model::{Address, Incarnation, Slot, Tick, Transport};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::{
    courier::{Errand, ScribeLog},
    format::SharedLogId,
};
use crate::{
    node::{Storage, StorageNode},
    times::{LINGER, ROSTER_LOOK_EVERY, SHUNNED_FOR},
};

/// The first answer of two hides a slow put, and a scribe's death.
const SCRIBES_IN_USE: usize = 2;

/// What the map says about scribes.
pub struct Advice {
    pub transport: Arc<dyn Transport>,
    pub scribes: Vec<(Incarnation, Address)>,
    pub nodes: BTreeSet<Incarnation>,
}

#[derive(Default)]
struct State {
    advice: Option<Arc<Advice>>,
    /// Those in the last saved roster, or in one that may yet be saved.
    relied_on: BTreeSet<Incarnation>,
}

#[derive(Default)]
pub struct Scribes {
    state: Mutex<State>,
    pub changed: Notify,
}

impl Scribes {
    pub fn advice(&self) -> Option<Arc<Advice>> {
        self.state.lock().advice.clone()
    }

    pub fn are_used(&self) -> bool {
        !self.state.lock().relied_on.is_empty()
    }
}

impl Storage {
    /// Lets this node use scribes, and be one. No call may go by an earlier saved map than the last.
    ///
    /// `scribes` write to this node's bucket and may hold its data, and the best come first. `nodes` are
    /// all that have joined and are not yet settled.
    pub fn advise(
        &self,
        transport: Arc<dyn Transport>,
        scribes: Vec<(Incarnation, Address)>,
        nodes: BTreeSet<Incarnation>,
    ) {
        self.node.scribes.state.lock().advice = Some(Advice { transport, scribes, nodes }.into());
        self.node.scribes.changed.notify_one();
    }

    /// The scribes that this node sends its batches to, or is about to.
    pub fn scribes(&self) -> Vec<Incarnation> {
        Vec::from_iter(self.node.scribes.state.lock().relied_on.iter().copied())
    }

    /// Whose shared logs a sealer of this node may need, now or until later advice names others.
    pub fn scribes_in_use(&self) -> Vec<Incarnation> {
        let state = self.node.scribes.state.lock();
        let advised = state.advice.iter().flat_map(|advice| &advice.scribes).map(|(scribe, _)| *scribe);
        Vec::from_iter(BTreeSet::from_iter(advised.chain(state.relied_on.iter().copied())))
    }
}

/// A quiet owner does better alone: one put for a write in place of three, and no second hop.
#[derive(Default)]
struct Meter {
    since: (Tick, Slot),
    busy_until: Tick,
}

impl Meter {
    fn is_busy(&mut self, node: &StorageNode) -> bool {
        let ((then, before), now, batch) = (self.since, node.env.now(), node.outbox.next_batch());
        if now - then >= 2 * ROSTER_LOOK_EVERY {
            if (batch.0 - before.0) as f64
                >= (now - then).as_secs_f64() * f64::from(node.options.scribes_from_rate)
            {
                self.busy_until = now + LINGER;
            }
            self.since = (now, batch);
        }
        now < self.busy_until
    }
}

struct Keeper {
    node: Arc<StorageNode>,
    logs: Vec<Arc<ScribeLog>>,
    /// Those that have left the roster, and may not know yet that they can drop their batches.
    former: Vec<Arc<ScribeLog>>,
    shunned_until: BTreeMap<Incarnation, Tick>,
}

pub async fn keep(node: Arc<StorageNode>, errands: mpsc::UnboundedSender<Errand>) {
    node.scribes.changed.notified().await;
    let (logs, former, shunned_until) = Default::default();
    let mut keeper = Keeper { node: node.clone(), logs, former, shunned_until };
    let (mut meter, mut next_note) = (Meter::default(), Tick::default());
    loop {
        keeper.look(meter.is_busy(&node)).await;
        if node.env.now() >= next_note {
            keeper.send_notes(&errands);
            next_note = node.env.now() + ROSTER_LOOK_EVERY;
        }
        drop(node.env.timeout(ROSTER_LOOK_EVERY, node.scribes.changed.notified()).await);
    }
}

impl Keeper {
    async fn look(&mut self, is_busy: bool) {
        let (node, now) = (self.node.clone(), self.node.env.now());
        let failed = self.logs.iter().filter(|shared| shared.has_failed.swap(false, Relaxed));
        self.shunned_until.extend(failed.map(|shared| (shared.log.scribe, now + SHUNNED_FOR)));
        self.shunned_until.retain(|_, until| *until > now);
        let (is_advised, chosen) = {
            let State { advice, relied_on } = &mut *node.scribes.state.lock();
            let advised = advice.iter().flat_map(|advice| &advice.scribes).filter(|_| is_busy);
            let usable = advised.clone().filter(|(scribe, _)| !self.shunned_until.contains_key(scribe));
            let chosen = Vec::from_iter(usable.take(SCRIBES_IN_USE).cloned());
            let in_use = self.logs.iter().map(|shared| shared.log.scribe);
            *relied_on = in_use.chain(chosen.iter().map(|(scribe, _)| *scribe)).collect();
            (advised.count() > 0, chosen)
        };
        // With no scribe to be had, the roster stays. That keeps the owner to the fallback's few puts,
        // where a whole region at the usual rate would swamp a store that was sized for scribes.
        let are_in_use = chosen.iter().all(|(scribe, _)| self.log_of(*scribe).is_some());
        if (is_advised && chosen.is_empty()) || (are_in_use && chosen.len() == self.logs.len()) {
            return;
        }
        let opened = join_all(chosen.iter().map(|(scribe, address)| self.open(*scribe, address))).await;
        let Some(logs) = opened.iter().cloned().collect::<Option<Vec<_>>>() else {
            let failed = chosen.iter().zip(opened).filter(|(_, shared)| shared.is_none());
            self.shunned_until.extend(failed.map(|((scribe, _), _)| (*scribe, node.env.now() + SHUNNED_FOR)));
            return node.scribes.changed.notify_one();
        };
        node.until_logged(node.outbox.change_roster(logs.clone())).await;
        tracing::debug!(logs = ?Vec::from_iter(logs.iter().map(|shared| shared.log)), "changed the roster");
        metrics::gauge!("leasehold_storage_scribes").set(logs.len() as f64);
        metrics::counter!("leasehold_storage_roster_changes_total").increment(1);
        let before = std::mem::replace(&mut self.logs, logs).into_iter();
        self.former.extend(before.filter(|old| self.logs.iter().all(|shared| !Arc::ptr_eq(shared, old))));
    }

    fn log_of(&self, scribe: Incarnation) -> Option<&Arc<ScribeLog>> {
        self.logs.iter().find(|shared| shared.log.scribe == scribe && !shared.is_sealed.load(Relaxed))
    }

    async fn open(&self, scribe: Incarnation, address: &Address) -> Option<Arc<ScribeLog>> {
        if let Some(shared) = self.log_of(scribe) {
            return Some(shared.clone());
        }
        let (_, receipt) = self.node.deliver(SharedLogId { scribe, number: 0 }, address, None).await?;
        Some(ScribeLog::new(SharedLogId { scribe, number: receipt.number }, address.clone(), receipt.saved))
    }

    /// A scribe drops a batch only on the owner's word, so that must come after the last batch too.
    fn send_notes(&mut self, errands: &mpsc::UnboundedSender<Errand>) {
        let Some(advice) = self.node.scribes.advice() else { return };
        let is_owed = |shared: &Arc<ScribeLog>| shared.told.load(Relaxed) < shared.sent.load(Relaxed);
        self.former.retain(|shared| is_owed(shared) && advice.nodes.contains(&shared.log.scribe));
        let logged = self.node.saved.borrow().logged;
        for shared in self.logs.iter().chain(&self.former) {
            if is_owed(shared) && shared.told.load(Relaxed) < logged.0 {
                drop(errands.send((shared.clone(), None)));
            }
        }
    }
}
