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

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use leasehold_model::{Slot, flaw};

use super::{Gate, StorageNode, outbox::BATCH_BYTES};
use crate::Deposed;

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

#[derive(Clone)]
pub struct JointGate {
    node: Arc<StorageNode>,
    committed: Latest,
    heard: Latest,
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
        JointGate { node: self.node.clone(), committed: Latest::default(), heard: Latest::default() }
    }
}

impl JointGate {
    /// Makes later output that is no one object's wait for the commits that this object has made so far.
    pub fn include(&self, object: &Gate) {
        if let Some(batch) = object.grant.as_ref().and_then(|grant| grant.last_commit()) {
            self.committed.include(batch);
        }
    }

    /// Waits until output that was made before this *call* may leave the node. `object` is whose it is, if that is known.
    pub fn pass(&self, object: Option<&Gate>) -> impl Future<Output = Result<(), Deposed>> + Send + use<> {
        self.node.clone().pass(self.last_commit(object).map(|own| own.max(self.heard.get())))
    }

    /// Like [`Self::pass`], but it may give what it has not waited for. The output must then wait for that, unless it goes
    /// to a process that [hears](Self::hear) of it.
    pub fn pass_ahead(
        &self,
        object: Option<&Gate>,
    ) -> impl Future<Output = Result<Option<Unsaved>, Deposed>> + Send + use<> {
        let heard = self.heard.get().filter(|_| !flaw("hearsay-goes-free"));
        let (node, commit) = (self.node.clone(), self.last_commit(object).map(|own| own.max(heard)));
        async move {
            match commit? {
                Some(batch) if node.is_about_to_save(batch) => Ok(Some(Unsaved { node, batch })),
                _ => node.pass(commit).await.map(|()| None),
            }
        }
    }

    /// Makes all later output wait for these commits. It can't if they are in another log.
    #[must_use]
    pub fn hear(&self, unsaved: &Unsaved) -> bool {
        let is_same_log = Arc::ptr_eq(&self.node, &unsaved.node);
        if is_same_log && leasehold_model::knob!("HEAR", 1) == 1 {
            self.heard.include(unsaved.batch);
        }
        is_same_log
    }

    pub fn has_heard_of_unsaved(&self) -> bool {
        !self.node.standing.borrow().saved(self.heard.get())
    }

    fn last_commit(&self, object: Option<&Gate>) -> Result<Option<Slot>, Deposed> {
        match object {
            None => Ok(self.committed.get()),
            Some(object) if Arc::ptr_eq(&self.node, &object.node) => object.last_commit(),
            Some(_) => Err(Deposed),
        }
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
