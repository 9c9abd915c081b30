//! Instances that run on after their shard has left. Such a *straggler* has no log of its own: the shard's owner
//! logs its commits, and its output waits at that owner's gate.
//!
//! ```text
//! old owner   release ── commit ── ask ── round ──▶          ◀── watch ──▶ answer ── ... ── back ──▶
//! heir                   adopt, with the list ──── log it ── saved                                  open it
//! ```
//!
//! An owner may stop listing a party at any time, since its gate is then shut to it for good. So
//! a fault can cut a straggler's work, but can't lose a write that was confirmed.
//!
//! | Module | On | Job |
//! | --- | --- | --- |
//! | `party` | The old owner | Queues what one shard's stragglers do, until it is saved |
//! | `carry` | The old owner | Takes each queue to its shard's owner, whoever that is by now |
//! | `away` | The heir | Keeps the list, logs the commits, and answers for its gate |
//! | `message` | Both | The bytes between them |

pub(super) mod away;
pub(super) mod carry;
pub(crate) mod message;
pub(super) mod party;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicU64},
};

use bytes::Bytes;
use leasehold_model::{Address, Epoch, GroupId, Incarnation, ObjectKey, ShardId, Transport};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use self::{message::Errand, party::Party};
use super::{Storage, grants::Phase};
use crate::{
    Deposed,
    format::{Framed, PartyId},
};

/// A shard's owner.
#[derive(Clone, Debug)]
pub struct Heir {
    pub node: Incarnation,
    pub address: Address,
    pub epoch: Epoch,
}

/// The map, as far as stragglers need it. It is only a hint.
pub trait Owners: Send + Sync {
    fn of(&self, shard: ShardId) -> Option<Heir>;
    /// Who is meant to get it next.
    fn next_of(&self, shard: ShardId) -> Option<(Incarnation, Address)>;
    fn is_live(&self, node: Incarnation) -> bool;
}

#[derive(Clone)]
pub(super) struct Directions {
    transport: Arc<dyn Transport>,
    pub owners: Arc<dyn Owners>,
}

/// The parties that run on this node.
#[derive(Default)]
pub(super) struct Stragglers {
    pub directions: watch::Sender<Option<Directions>>,
    parties: Mutex<BTreeMap<PartyId, Arc<Party>>>,
    /// Those with something new to send.
    due: Mutex<Vec<Arc<Party>>>,
    filled: Notify,
    /// Told whenever a party has been lost.
    pub lost: Notify,
    /// Of commits that no owner has saved.
    pub unsaved_bytes: AtomicU64,
}

impl Storage {
    /// Says who owns the shards now. A map must be given here before any assignment in it is adopted.
    pub fn follow_owners(&self, transport: Arc<dyn Transport>, owners: Arc<dyn Owners>) {
        self.node.stragglers.directions.send_replace(Some(Directions { transport, owners }));
    }

    /// Whether any instance runs here whose shard has left, or has left commits that are not yet saved.
    pub fn has_stragglers(&self) -> bool {
        !self.node.stragglers.parties.lock().is_empty()
    }

    /// Where an object of this node's shards runs, if it is a straggler. That may be this very node.
    pub fn straggler_at(&self, shard: ShardId, key: ObjectKey) -> Option<Incarnation> {
        self.node.grants.read(|grants| grants.away.node_of(&(shard, key)))
    }

    /// The nodes that run objects of the shards that this node has in these groups, or has released and not yet discarded.
    /// It waits for those that are being adopted.
    pub async fn nodes_with_stragglers(
        &self,
        groups: &BTreeSet<GroupId>,
    ) -> Result<BTreeSet<Incarnation>, Deposed> {
        let nodes = self.node.grants.wait_for(|grants| {
            let held = || groups.iter().flat_map(|it| it.shards()).filter_map(|it| grants.shards.get(&it));
            if held().any(|held| matches!(held.phase, Phase::Adopting)) {
                return None;
            }
            let left =
                held().flat_map(|held| held.bequeathed.iter().flatten()).filter(|it| !it.members.is_empty());
            let mut nodes = grants.away.nodes(|shard| groups.contains(&shard.group()));
            nodes.extend(left.map(|party| party.node));
            Some(nodes)
        });
        self.node.unless_deposed(nodes).await
    }

    /// Waits until no object of these shards runs on an earlier owner.
    pub async fn until_all_back(&self, shards: &BTreeSet<ShardId>) {
        self.node
            .grants
            .wait_for(|grants| grants.away.nodes(|it| shards.contains(&it)).is_empty().then_some(()))
            .await;
    }

    /// Takes back every object that runs on a node. Those instances can then neither commit nor answer.
    pub fn drop_stragglers(&self, node: Incarnation) {
        self.node.drop_away("it was asked to", |party| party.node == node);
    }

    pub fn is_from_stragglers(message: &[u8]) -> bool {
        message.starts_with(&Errand::MAGIC)
    }

    /// Answers an old owner. `None` is a refusal.
    pub async fn act_as_heir(&self, message: Bytes) -> Option<Bytes> {
        let is_large = message.len() as u64 > super::ship::INLINE_BYTES;
        let decode = move || Errand::from_frame(&message).ok();
        let errand = if is_large { self.node.env.offload(decode).await } else { decode() };
        Some(self.node.answer_errand(errand?).await?.to_frame())
    }
}
