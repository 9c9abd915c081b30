//! The output gate. Output is let go only when
//!
//! 1. the commits before it are in the saved prefix,
//! 2. its shard was still held after it was made, and
//! 3. the node is known to have been unsealed after it was made: by its lease, or by a saved slot
//!    that was first sent later.
//!
//! A slot sent *earlier* proves nothing. It may have landed just before the seal, with its answer
//! delayed while an heir took newer writes.

use std::sync::{Arc, atomic::Ordering};

use leasehold_model::{Slot, flaw};

use super::{Node, Standing, grants::Grant};
use crate::{Deposed, OpenError};

/// The gate of one object, or of the whole node.
#[derive(Clone)]
pub struct Gate {
    pub(super) node: Arc<Node>,
    pub(super) grant: Option<Arc<Grant>>,
}

impl Gate {
    /// Waits until output that was made before this *call* may leave the node.
    pub fn pass(&self) -> impl Future<Output = Result<(), Deposed>> + Send + use<> {
        let (node, commit) = (self.node.clone(), self.last_commit());
        async move {
            let commit = commit?;
            let mut standing = node.standing.subscribe();
            let mut proof = None;
            loop {
                let now = *standing.borrow_and_update();
                if now.deposed {
                    return Err(Deposed);
                }
                if node.is_leased(&now) {
                    if now.saved(commit) {
                        return Ok(());
                    }
                } else if now.saved(Some(*proof.get_or_insert_with(|| node.proof_slot()))) {
                    return Ok(());
                }
                drop(standing.changed().await);
            }
        }
    }

    /// Whether output that was made before this call may leave at once.
    pub fn is_open(&self) -> bool {
        self.last_commit().is_ok_and(|commit| {
            let now = *self.node.standing.borrow();
            !now.deposed && now.saved(commit) && self.node.is_leased(&now)
        })
    }

    fn last_commit(&self) -> Result<Option<Slot>, Deposed> {
        let commit = match &self.grant {
            None => self.node.outbox.last_commit(),
            Some(grant)
                if grant.is_void() && !flaw("output-after-release") && !flaw("commit-after-release") =>
            {
                return Err(Deposed);
            }
            Some(grant) => {
                grant.tenure.passes.fetch_add(1, Ordering::Relaxed);
                grant.last_commit()
            }
        };
        Ok(commit.filter(|_| !flaw("early-reply")))
    }
}

impl Standing {
    fn saved(&self, slot: Option<Slot>) -> bool {
        slot.is_none_or(|slot| slot < self.saved_through)
    }
}

impl Node {
    /// A report of damage is output too. A node that was sealed unawares finds its files swept,
    /// while the objects are sound on their heirs.
    pub(super) async fn gate_damage<T>(
        self: &Arc<Self>,
        outcome: Result<T, OpenError>,
    ) -> Result<T, OpenError> {
        if matches!(outcome, Err(OpenError::Corrupt(_))) {
            Gate { node: self.clone(), grant: None }.pass().await?;
        }
        outcome
    }

    pub(super) fn is_leased(&self, standing: &Standing) -> bool {
        self.env.now() < standing.lease_until || flaw("no-lease-check")
    }

    /// It follows every commit so far, so its being saved meets the first condition too.
    fn proof_slot(&self) -> Slot {
        match self.writer.next_slot() {
            next if flaw("earlier-put") && self.writer.in_flight() > 0 => Slot(next.0 - 1),
            _ => self.outbox.fresh_slot(),
        }
    }
}
