//! Chooses the scribes or the followers that an owner sends its batches to. Any choice is safe, at any time.
//!
//! A sealer reads only the roster in the last segment. So the segment that names a new roster holds
//! every batch so far, and its own last batch goes to no scribe. Batches are confirmed in order, so
//! nothing counts in the new logs until that segment is saved, and a sealed owner can't get new ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::future::join_all;
use leasehold_model::{Address, Incarnation, Slot, Tick, Transport, flaw};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::{
    courier::{Errand, ScribeLog},
    format::{Saver, SharedLogId},
};
use crate::{
    follower::format::STREAM_NUMBERS,
    format::{FileId, STATE_PREFIX},
    node::{Storage, StorageNode},
    times::{BETWEEN_LOOKS, LINGER, ROSTER_LOOK_EVERY, SHUNNED_FOR, SILENCE},
};

/// The first answer of two hides a slow put, and a scribe's death.
const SCRIBES_IN_USE: usize = 2;
/// The first two answers of three hide a slow disk. With only two followers, both must answer.
const FOLLOWERS_IN_USE: usize = 3;

/// What the map says about scribes.
pub struct Advice {
    pub transport: Arc<dyn Transport>,
    pub scribes: Vec<(Incarnation, Address)>,
    pub nodes: BTreeSet<Incarnation>,
}

#[derive(Default)]
struct State {
    advice: Option<Arc<Advice>>,
    followers: Vec<(Incarnation, Address)>,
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

    /// Has this node confirm its batches by followers, from the next [advice](Self::advise) on. They are other
    /// nodes, are chosen as scribes are, and need format 5.
    pub fn advise_followers(&self, followers: Vec<(Incarnation, Address)>) {
        self.node.scribes.state.lock().followers = followers;
    }

    /// The scribes or followers that this node sends its batches to, or is about to.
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
    /// The batch of the latest commit, and when that was first seen.
    last_commit: Option<(Slot, Tick)>,
    writing_until: Tick,
}

impl Meter {
    /// Followers are quicker at any rate. But an owner that writes seldom leaves them, so that its failover needs no disk.
    fn is_writing(&mut self, node: &StorageNode) -> bool {
        let now = node.env.now();
        if let Some(batch) =
            node.outbox.last_commit().filter(|it| Some(*it) > self.last_commit.map(|last| last.0))
            && self.last_commit.replace((batch, now)).is_some_and(|(_, before)| now - before < LINGER)
        {
            self.writing_until = now + LINGER;
        }
        now < self.writing_until
    }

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
    /// When to look for deposits that are of no use, once there have been followers.
    tidy_at: Option<Tick>,
}

pub async fn keep(node: Arc<StorageNode>, errands: mpsc::UnboundedSender<Errand>) {
    node.scribes.changed.notified().await;
    let (logs, former, shunned_until, tidy_at) = Default::default();
    let mut keeper = Keeper { node: node.clone(), logs, former, shunned_until, tidy_at };
    let (mut meter, mut next_note) = (Meter::default(), Tick::default());
    loop {
        keeper.look(meter.is_busy(&node), meter.is_writing(&node)).await;
        if keeper.tidy_at.is_some_and(|at| at <= node.env.now()) {
            keeper.delete_deposits().await;
        }
        if node.env.now() >= next_note {
            keeper.send_notes(&errands);
            keeper.age_journals();
            next_note = node.env.now() + ROSTER_LOOK_EVERY;
        }
        drop(node.env.timeout(ROSTER_LOOK_EVERY, node.scribes.changed.notified()).await);
    }
}

impl Keeper {
    async fn look(&mut self, is_busy: bool, is_writing: bool) {
        let (node, now) = (self.node.clone(), self.node.env.now());
        let failed = self.logs.iter().filter(|shared| shared.has_failed.swap(false, Relaxed));
        self.shunned_until.extend(failed.map(|shared| (shared.log.scribe, now + SHUNNED_FOR)));
        self.shunned_until.retain(|_, until| *until > now);
        let (is_advised, saver, chosen) = {
            let State { advice, followers, relied_on } = &mut *node.scribes.state.lock();
            let advised = advice.iter().flat_map(|advice| &advice.scribes).filter(|_| is_busy);
            let is_usable = |(peer, _): &&(_, _)| !self.shunned_until.contains_key(peer);
            let followers = followers.iter().filter(|_| is_writing).filter(is_usable).take(FOLLOWERS_IN_USE);
            let (saver, chosen) = match Vec::from_iter(followers.cloned()) {
                followers if followers.len() >= Saver::Follower.receipts_needed() => {
                    (Saver::Follower, followers)
                }
                _ => {
                    (Saver::Scribe, advised.clone().filter(is_usable).take(SCRIBES_IN_USE).cloned().collect())
                }
            };
            let in_use = self.logs.iter().map(|shared| shared.log.scribe);
            *relied_on = in_use.chain(chosen.iter().map(|(scribe, _)| *scribe)).collect();
            (advised.count() > 0, saver, chosen)
        };
        // With no scribe to be had, the roster stays. That keeps the owner to the fallback's few puts,
        // where a whole region at the usual rate would swamp a store that was sized for scribes.
        let stays = is_advised && chosen.is_empty() && self.logs.iter().all(|shared| shared.saver == saver);
        let are_in_use = chosen.iter().all(|(scribe, _)| self.log_of(saver, *scribe).is_some());
        if stays || (are_in_use && chosen.len() == self.logs.len()) {
            return;
        }
        if saver == Saver::Follower {
            self.tidy_at.get_or_insert(now + BETWEEN_LOOKS);
        }
        let opened =
            join_all(chosen.iter().map(|(scribe, address)| self.open(saver, *scribe, address))).await;
        let Some(logs) = opened.iter().cloned().collect::<Option<Vec<_>>>() else {
            let failed = chosen.iter().zip(opened).filter(|(_, shared)| shared.is_none());
            self.shunned_until.extend(failed.map(|((scribe, _), _)| (*scribe, node.env.now() + SHUNNED_FOR)));
            return node.scribes.changed.notify_one();
        };
        node.until_logged(node.outbox.change_roster(logs.clone())).await;
        tracing::debug!(logs = ?Vec::from_iter(logs.iter().map(|shared| shared.log)), "changed the roster");
        let count = |wanted| if saver == wanted { logs.len() as f64 } else { 0.0 };
        metrics::gauge!("leasehold_storage_scribes").set(count(Saver::Scribe));
        if self.tidy_at.is_some() {
            metrics::gauge!("leasehold_storage_followers").set(count(Saver::Follower));
        }
        metrics::counter!("leasehold_storage_roster_changes_total").increment(1);
        let before = std::mem::replace(&mut self.logs, logs).into_iter();
        self.former.extend(before.filter(|old| self.logs.iter().all(|shared| !Arc::ptr_eq(shared, old))));
    }

    fn log_of(&self, saver: Saver, scribe: Incarnation) -> Option<&Arc<ScribeLog>> {
        let mut open = self.logs.iter().filter(|shared| !shared.is_sealed.load(Relaxed));
        open.find(|shared| (shared.saver, shared.log.scribe) == (saver, scribe))
    }

    async fn open(&self, saver: Saver, scribe: Incarnation, address: &Address) -> Option<Arc<ScribeLog>> {
        if let Some(shared) = self.log_of(saver, scribe) {
            return Some(shared.clone());
        }
        let (_, receipt) = self.node.deliver(saver, SharedLogId { scribe, number: 0 }, address, None).await?;
        Some(ScribeLog::new(
            saver,
            SharedLogId { scribe, number: receipt.number },
            address.clone(),
            receipt.saved,
        ))
    }

    /// No change is under way between two looks, so a stream that is not in the roster will never be in a saved one.
    async fn delete_deposits(&mut self) {
        let node = self.node.clone();
        self.tidy_at = Some(node.env.now() + BETWEEN_LOOKS);
        let folder = format!("{STATE_PREFIX}{}/", node.incarnation);
        let limit = SILENCE + 4 * node.writer.typical_put();
        let Ok(Ok(files)) = node.env.timeout(limit, node.bucket.list(&folder)).await else { return };
        let is_unused = |(_, number)| {
            number > STREAM_NUMBERS && self.logs.iter().all(|shared| shared.log.number != number)
        };
        let keys = files.into_iter().map(|file| file.key).filter(|key| key.contains(".deposit-"));
        let keys = Vec::from_iter(keys.filter(|key| FileId::parse_key(key).is_some_and(is_unused)));
        if !keys.is_empty() {
            drop(node.env.timeout(limit, node.bucket.delete(keys)).await);
        }
    }

    /// A follower's disk is known to be old only by an entry that it lacks and a segment notes. So even a quiet owner
    /// sends batches, or any copy from its quiet time would pass for the true disk.
    fn age_journals(&self) {
        if self.logs.iter().any(|shared| shared.saver == Saver::Follower)
            && !flaw("quiet-owner-notes-nothing")
        {
            self.node.outbox.fresh_slot();
        }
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
