//! What a log says of its shards' stragglers, so that they can outlive its writer.

use std::collections::BTreeMap;

use leasehold_model::{Epoch, Incarnation, ObjectKey, ShardId};

use crate::format::{Checksum, ListedParty, Listing, PartyId};

struct Party {
    node: Incarnation,
    taken: u64,
    members: BTreeMap<ObjectKey, Checksum>,
}

#[derive(Default)]
pub struct Parties(BTreeMap<PartyId, Party>);

impl Parties {
    /// A replay may begin with changes to a party that it doesn't know yet. The whole of that party follows.
    pub fn apply(&mut self, listing: Listing, holds: impl Fn(ShardId, Epoch) -> bool) {
        match listing {
            Listing::Whole { epoch, party: ListedParty { id, node, taken, members } } => {
                if holds(id.shard, epoch) {
                    self.0.insert(id, Party { node, taken, members: members.into_iter().collect() });
                }
            }
            Listing::Taken { id, count, members } => {
                let Some(party) = self.0.get_mut(&id) else { return };
                party.taken = count;
                for (key, checksum) in members {
                    match checksum {
                        Some(checksum) => party.members.insert(key, checksum),
                        None => party.members.remove(&key),
                    };
                }
            }
            Listing::Dropped { id } => drop(self.0.remove(&id)),
        }
    }

    pub fn retain(&mut self, stays: impl Fn(ShardId) -> bool) {
        self.0.retain(|id, _| stays(id.shard));
    }

    pub fn into_list(self) -> Vec<ListedParty> {
        let list = |(id, Party { node, taken, members })| ListedParty {
            id,
            node,
            taken,
            members: Vec::from_iter(members),
        };
        self.0.into_iter().map(list).collect()
    }
}
