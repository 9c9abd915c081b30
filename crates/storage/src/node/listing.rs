//! Which objects a namespace has, from the indexes alone. It never leaves one out without saying so.

use std::{collections::BTreeSet, ops::RangeInclusive};

use leasehold_model::{NamespaceId, ObjectId, ShardId};

use super::Storage;
use crate::{Fault, format::Place, packs::Chain};

impl Storage {
    /// The objects that have saved state. `None` unless all the shards are served here throughout.
    pub async fn list(
        &self,
        shards: RangeInclusive<ShardId>,
        namespace: NamespaceId,
    ) -> Result<Option<BTreeSet<(ShardId, ObjectId)>>, Fault> {
        let (first, last) = shards.into_inner();
        let epochs =
            || (first.0..=last.0).map(|it| self.serving_epoch(ShardId(it))).collect::<Option<Vec<_>>>();
        let (Some(before), mut found) = (epochs(), BTreeSet::new()) else { return Ok(None) };
        let add = |(shard, key): Place, chain: Option<Chain>| {
            // One whose entry is damaged is not known to be empty.
            if key.namespace == namespace && chain.is_none_or(|chain| chain.head().exists()) {
                found.insert((shard, key.id));
            }
        };
        let wants = move |shard| (first..=last).contains(&shard);
        let mut unread = self.node.visit_objects(wants, add).await?;
        // An owner that has been replaced would miss its heir's objects.
        if self.gate().pass().await.is_err() || epochs() != Some(before) {
            return Ok(None);
        }
        let holdings = self.node.holdings.read();
        let lost = holdings.manifest.losses.iter().find(|loss| wants(loss.shard));
        let lost =
            lost.map(|loss| Fault::Damaged(loss.cause.clone())).or(unread.pop().map(|block| block.fault));
        lost.map_or(Ok(Some(found)), Err)
    }
}
