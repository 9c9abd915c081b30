//! The output gate. Output is let go only when
//!
//! 1. the commits before it are in the saved prefix,
//! 2. its shard was still held after it was made, and
//! 3. the node is known to have been unsealed after it was made: by its lease, or by a saved slot
//!    that was first sent later.
//!
//! A slot sent *earlier* proves nothing. It may have landed just before the seal, with its answer
//! delayed while an heir took newer writes.
//!
//! A straggler's output must also meet all three at its shard's owner.

use std::sync::{Arc, atomic::Ordering};

use leasehold_model::{Slot, flaw};

use super::{
    Standing, StorageNode,
    grants::Grant,
    stragglers::party::{Ask, Asked, Party},
};
use crate::{Deposed, OpenError, times::SLOW_READ};

/// The gate of one object, or of the whole node.
#[derive(Clone)]
pub struct Gate {
    pub(super) node: Arc<StorageNode>,
    pub(super) grant: Option<Arc<Grant>>,
}

impl Gate {
    /// Waits until output that was made before this *call* may leave the node.
    pub fn pass(&self) -> impl Future<Output = Result<(), Deposed>> + Send + use<> {
        self.node.clone().pass_with(self.ask())
    }

    /// Whether output that was made before this call may leave at once.
    pub fn is_open(&self) -> bool {
        self.awaited().is_ok_and(|(commit, party)| party.is_none() && self.node.is_open(commit))
    }

    pub(super) fn ask(&self) -> Result<Awaited, Deposed> {
        let (commit, party) = self.awaited()?;
        Ok(Awaited { commit, heirs: party.map(|party| Ask::of(&self.node, [&party].into_iter())) })
    }

    fn awaited(&self) -> Result<(Option<Slot>, Option<Arc<Party>>), Deposed> {
        let (commit, party) = match &self.grant {
            None => (self.node.outbox.last_commit(), None),
            Some(grant) => {
                let course = grant.course();
                if grant.is_void(&course) && !flaw("output-after-release") && !flaw("commit-after-release") {
                    return Err(Deposed);
                }
                grant.shard_use.passes.fetch_add(1, Ordering::Relaxed);
                (grant.last_commit(), course.party.as_ref().map(|(party, _)| party.clone()))
            }
        };
        Ok((commit.filter(|_| !flaw("early-reply")), party))
    }
}

/// What an output waits for: a batch of this node's log, and the owners of the stragglers that it may follow.
pub(super) struct Awaited {
    pub commit: Option<Slot>,
    pub heirs: Option<Asked>,
}

impl Standing {
    pub(super) fn saved(&self, slot: Option<Slot>) -> bool {
        slot.is_none_or(|slot| slot < self.saved_through)
    }
}

impl StorageNode {
    pub(super) fn is_open(&self, commit: Option<Slot>) -> bool {
        let now = *self.standing.borrow();
        !now.deposed && now.saved(commit) && self.is_leased(&now)
    }

    pub(super) fn pass_with(
        self: Arc<Self>,
        awaited: Result<Awaited, Deposed>,
    ) -> impl Future<Output = Result<(), Deposed>> + Send {
        let (commit, heirs) = awaited.map_or((Err(Deposed), None), |it| (Ok(it.commit), it.heirs));
        let heirs = heirs.map(|asked| (self.clone(), asked));
        let here = self.pass(commit);
        async move {
            here.await?;
            let Some((node, asked)) = heirs else { return Ok(()) };
            node.unless_deposed(asked).await?.map_err(|_| Deposed)
        }
    }

    pub(super) fn pass(
        self: Arc<Self>,
        commit: Result<Option<Slot>, Deposed>,
    ) -> impl Future<Output = Result<(), Deposed>> + Send {
        if let Ok(Some(batch)) = commit {
            self.outbox.want(batch);
        }
        self.wait(commit)
    }

    async fn wait(self: Arc<Self>, commit: Result<Option<Slot>, Deposed>) -> Result<(), Deposed> {
        let commit = commit?;
        let mut standing = self.standing.subscribe();
        let (mut proof, mut unsent) = (None, None);
        loop {
            let now = *standing.borrow_and_update();
            if now.deposed {
                return Err(Deposed);
            }
            if self.is_leased(&now) {
                if now.saved(commit) {
                    return Ok(());
                }
                unsent.get_or_insert_with(|| self.outbox.next_batch().max(commit.unwrap_or_default()));
            } else if now.saved(Some(*proof.get_or_insert_with(|| self.proof_slot(unsent)))) {
                return Ok(());
            }
            drop(standing.changed().await);
        }
    }

    /// A report of damage is output too. A node that was sealed unawares finds its files swept,
    /// while the objects are sound on their heirs.
    pub(super) async fn gate_damage<T>(
        self: &Arc<Self>,
        outcome: Result<T, OpenError>,
    ) -> Result<T, OpenError> {
        if matches!(outcome, Err(OpenError::Corrupt(_) | OpenError::Unavailable(_))) {
            metrics::counter!("leasehold_object_unreadable_total").increment(1);
        }
        if matches!(outcome, Err(OpenError::Corrupt(_))) {
            Gate { node: self.clone(), grant: None }.pass().await?;
        }
        outcome
    }

    pub(super) fn is_leased(&self, standing: &Standing) -> bool {
        self.env.lease_now() < standing.lease_until || flaw("no-lease-check")
    }

    /// Writes to the log for as long as `work` is slow. The leader hears only of a log that stalls, so a node that had lost
    /// its store before it had anything to save would keep shards that it can't read.
    pub(super) async fn testing_the_log<T>(&self, work: impl Future<Output = T>) -> T {
        let test = async {
            loop {
                self.env.sleep(SLOW_READ).await;
                self.outbox.fresh_slot();
                self.slow_reads.fetch_add(1, Ordering::Relaxed);
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            never = test => never,
        }
    }

    /// It follows every commit so far, so its being saved meets the first condition too.
    /// `unsent` is such a slot from when the output began to wait under a lease.
    fn proof_slot(&self, unsent: Option<Slot>) -> Slot {
        if let Some(slot) = unsent.filter(|slot| *slot < self.outbox.next_batch()) {
            return slot;
        }
        match flaw("earlier-put").then(|| self.outbox.next_batch()) {
            Some(next) if self.saved.borrow().through < next => Slot(next.0 - 1),
            _ => self.outbox.fresh_slot(),
        }
    }
}
