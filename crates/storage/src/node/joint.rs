//! The gate of a process that runs many objects, and how its output may go ahead of the bucket to another on the same log.
//!
//! ```text
//! seat map   commit 1 ── answer ─┐
//! cart                           └─ hears of 1 ── commit 2 ── answer ─┐
//! log                                                                 └─ put 1 and 2 ──▶ the buyer
//! ```
//!
//! A log is saved, and inherited, only as a prefix. So nothing that the hearer commits can count without what it
//! heard of. Its memory is the other way out, and all objects of a process can share that. So from then on every output of
//! the hearer's process waits for what it heard of.
//!
//! A straggler commits to another log. So nothing goes ahead from it, and its process hears of nothing.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use leasehold_model::{Slot, flaw};
use parking_lot::{Mutex, MutexGuard};

use super::{
    Gate, StorageNode,
    gate::Awaited,
    grants::Course,
    outbox::BATCH_BYTES,
    stragglers::party::{Ask, Party},
};
use crate::{Deposed, format::PartyId};

/// One more than the latest of some batches, or zero.
#[derive(Clone, Default)]
struct Latest(Arc<AtomicU64>);

impl Latest {
    fn get(&self) -> Option<Slot> {
        self.0.load(SeqCst).checked_sub(1).map(Slot)
    }

    fn include(&self, batch: Slot) {
        self.0.fetch_max(batch.0 + 1, SeqCst);
    }
}

struct Tie {
    party: Arc<Party>,
    /// How many of its members the process can run.
    members: usize,
    /// How many of its deeds the process's output may follow.
    through: u64,
}

/// The parties that a process's output may depend on.
#[derive(Default)]
pub struct Ties(Mutex<BTreeMap<PartyId, Tie>>);

impl Ties {
    fn change(&self, party: &Arc<Party>, change: impl FnOnce(&mut Tie)) {
        change(self.0.lock().entry(party.id).or_insert_with(|| Tie {
            party: party.clone(),
            members: 0,
            through: 0,
        }));
    }

    pub fn enter(&self, party: &Arc<Party>) {
        self.change(party, |tie| tie.members += 1);
    }

    /// One that was lost while it could run may have shown the process a state that is no longer its object's.
    pub fn leave(&self, party: &Arc<Party>, through: u64) {
        let through = if party.is_lost() { u64::MAX } else { through };
        self.change(party, |tie| (tie.members, tie.through) = (tie.members - 1, tie.through.max(through)));
    }

    fn binding(&self) -> MutexGuard<'_, BTreeMap<PartyId, Tie>> {
        let mut ties = self.0.lock();
        ties.retain(|_, tie| tie.members > 0 || tie.party.saved() < tie.through);
        ties
    }
}

#[derive(Clone)]
pub struct JointGate {
    node: Arc<StorageNode>,
    committed: Latest,
    heard: Latest,
    ties: Arc<Ties>,
}

/// The commits that some output follows, which have their place in the log but are not yet saved.
pub struct Unsaved {
    node: Arc<StorageNode>,
    batch: Slot,
}

impl Unsaved {
    /// Waits until that output may leave the node.
    pub fn pass(&self) -> impl Future<Output = Result<(), Deposed>> + Send + use<> {
        self.node.clone().pass(Ok(Some(self.batch)))
    }
}

impl Gate {
    /// A gate on the same node that so far waits for no commit.
    pub fn joint(&self) -> JointGate {
        let (committed, heard, ties) = Default::default();
        JointGate { node: self.node.clone(), committed, heard, ties }
    }
}

impl JointGate {
    /// Makes later output that is no one object's wait for the commits that this object has made so far.
    pub fn include(&self, object: &Gate) {
        let Some(grant) = &object.grant else { return };
        if let Some(batch) = grant.last_commit() {
            self.committed.include(batch);
        }
        if let Some((party, through)) = &grant.course().party {
            self.ties.change(party, |tie| tie.through = tie.through.max(*through));
        }
    }

    /// Says that the process can run this object from now on, so that its output also asks the object's owner if that is,
    /// or comes to be, another. It leaves any other process.
    pub fn enter(&self, object: &Gate) {
        let Some(mut course) = object.grant.as_ref().map(|grant| grant.course()) else { return };
        if course.is_closing || self.is_entered(&course) {
            return;
        }
        let earlier = course.ties.replace(self.ties.clone());
        if let Some((party, through)) = &course.party {
            earlier.iter().for_each(|ties| ties.leave(party, *through));
            self.ties.enter(party);
            party.follow(self.heard.get().filter(|_| !flaw("straggler-joins-hearsay")));
        }
    }

    /// Says that the object's instance has ended, and that its own gate has passed since.
    pub fn leave(&self, object: &Gate) {
        let Some(mut course) = object.grant.as_ref().map(|grant| grant.course()) else { return };
        if self.is_entered(&course) {
            course.ties = None;
            course.party.iter().for_each(|(party, through)| self.ties.leave(party, *through));
        }
    }

    fn is_entered(&self, course: &Course) -> bool {
        course.ties.as_ref().is_some_and(|ties| Arc::ptr_eq(ties, &self.ties))
    }

    /// Whether its output must ask any straggler's owner.
    pub fn has_stragglers(&self) -> bool {
        !self.ties.binding().is_empty()
    }

    /// Completes once output that is no one object's can never pass again, since a straggler of the process was dropped.
    pub fn broken(&self) -> impl Future<Output = ()> + Send + use<> {
        let (node, ties) = (self.node.clone(), self.ties.clone());
        async move {
            loop {
                let lost = node.stragglers.lost.notified();
                if ties.binding().values().any(|tie| tie.party.is_lost()) {
                    return;
                }
                lost.await;
            }
        }
    }

    /// Waits until output that was made before this *call* may leave the node. `object` is whose it is, if that is known.
    pub fn pass(&self, object: Option<&Gate>) -> impl Future<Output = Result<(), Deposed>> + Send + use<> {
        self.node.clone().pass_with(self.ask(object, self.heard.get()))
    }

    /// Like [`Self::pass`], but it may give what it has not waited for. The output must then wait for that, unless it goes
    /// to a process that [hears](Self::hear) of it.
    pub fn pass_ahead(
        &self,
        object: Option<&Gate>,
    ) -> impl Future<Output = Result<Option<Unsaved>, Deposed>> + Send + use<> {
        let heard = self.heard.get().filter(|_| !flaw("hearsay-goes-free"));
        let (node, awaited) = (self.node.clone(), self.ask(object, heard));
        async move {
            let mut awaited = awaited?;
            awaited.heirs.take_if(|_| flaw("one-put-shortcut"));
            match awaited {
                Awaited { commit: Some(batch), heirs: None } if node.is_about_to_save(batch) => {
                    Ok(Some(Unsaved { node, batch }))
                }
                _ => node.pass_with(Ok(awaited)).await.map(|()| None),
            }
        }
    }

    /// Makes all later output wait for these commits. It can't if they are in another log, or if the process commits to one.
    #[must_use]
    pub fn hear(&self, unsaved: &Unsaved) -> bool {
        // Held to the end, so that a release that makes a straggler here comes later in the log.
        let ties = self.ties.binding();
        let is_same_log =
            Arc::ptr_eq(&self.node, &unsaved.node) && (ties.is_empty() || flaw("straggler-hears"));
        if is_same_log && !flaw("hearer-goes-free") {
            self.heard.include(unsaved.batch);
        }
        is_same_log
    }

    pub fn has_heard_of_unsaved(&self) -> bool {
        !self.node.standing.borrow().saved(self.heard.get())
    }

    fn ask(&self, object: Option<&Gate>, heard: Option<Slot>) -> Result<Awaited, Deposed> {
        let Awaited { commit, heirs } = match object {
            None => {
                let ties = self.ties.binding();
                let is_tied = !ties.is_empty() && !flaw("process-asks-no-heir");
                let heirs = is_tied.then(|| Ask::of(&self.node, ties.values().map(|tie| &tie.party)));
                Awaited { commit: self.committed.get(), heirs }
            }
            Some(object) if Arc::ptr_eq(&self.node, &object.node) => object.ask()?,
            Some(_) => return Err(Deposed),
        };
        Ok(Awaited { commit: commit.max(heard), heirs })
    }
}

impl StorageNode {
    /// A hearer's neighbours wait with it, so they are spared a long upload or a store that is known to be failing.
    fn is_about_to_save(&self, batch: Slot) -> bool {
        let (now, applied_bytes) = (*self.standing.borrow(), self.backlog.borrow().applied_bytes);
        !now.saved(Some(batch))
            && !now.deposed
            && self.is_leased(&now)
            && self.outbox.total_bytes() - applied_bytes <= BATCH_BYTES
            && self.writer.progress().borrow().failing_since.is_none()
    }
}
