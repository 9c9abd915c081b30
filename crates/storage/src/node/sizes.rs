//! How much a group's objects hold, from the indexes alone.

use std::collections::BTreeMap;

use leasehold_model::{GroupId, NamespaceId, ShardId};
use serde::{Deserialize, Serialize};

use super::Storage;
use crate::{Fault, format::Place, packs::Chain};

/// Of one namespace's objects in one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    pub objects: u64,
    pub bytes: u64,
    /// It changes with their content.
    pub digest: u64,
}

pub type Sizes = BTreeMap<ShardId, BTreeMap<NamespaceId, Size>>;

impl Storage {
    /// Has each of the group's shards that is served here throughout. Damaged objects are left out.
    pub async fn sizes(&self, group: GroupId) -> Result<Sizes, Fault> {
        let epochs = BTreeMap::from_iter(group.shards().filter_map(|it| Some((it, self.serving_epoch(it)?))));
        let mut sizes = Sizes::from_iter(epochs.keys().map(|shard| (*shard, BTreeMap::new())));
        let add = |(shard, key): Place, chain: Option<Chain>| {
            if let Some((of_shard, head)) =
                sizes.get_mut(&shard).zip(chain.as_ref().map(Chain::head).filter(|head| head.exists()))
            {
                let size = of_shard.entry(key.namespace).or_default();
                size.objects += 1;
                size.bytes += head.size;
                size.digest = size.digest.wrapping_add(u64::from_le_bytes(head.checksum.0));
            }
        };
        self.node.visit_objects(move |shard| shard.group() == group, add).await?;
        sizes.retain(|shard, _| self.serving_epoch(*shard) == Some(epochs[shard]));
        Ok(sizes)
    }
}
