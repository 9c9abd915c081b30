//! Gives up what can't be read, when an operator says so, so that the rest serves again.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use leasehold_bucket::Backoff;

use super::{
    OpenObject, StorageNode, compact,
    grants::{GrantTable, Hold, Phase},
};
use crate::{
    Change, Fault,
    format::{Epochs, Layer, Place, Record, ShardSet},
    packs::Chain,
    restore::restore,
};

/// An object's last readable state is written again as one commit, if it is no larger.
const MOST_REWRITTEN_BYTES: u64 = 64 << 20;

impl StorageNode {
    /// Returns how many shards were hit.
    pub(super) async fn accept_losses(self: &Arc<Self>) -> usize {
        let mut shards = self.adopt_without_damage().await;
        {
            let manifest = &self.holdings.read().manifest;
            shards
                .extend(manifest.losses.iter().filter_map(|loss| manifest.epochs.get_key_value(&loss.shard)));
        }
        let slot = self.outbox.push(Record::AcceptLoss(shards.clone(), None), 0);
        self.backlog_until(|backlog| backlog.applied_through > slot).await;

        let mut hit = self.drop_lost_packs().await;
        let (node, places) = (self.clone(), self.holdings.read().places());
        let is_broken = move |place: &Place| node.holdings.read().chain(place).has_gap();
        hit.extend(self.env.offload(move || Vec::from_iter(places.filter(is_broken))).await);
        let mut shards = BTreeSet::from_iter(shards.into_keys());
        shards.extend(hit.iter().map(|(shard, _)| *shard));
        for place in hit {
            self.wind_back(place).await;
        }
        let slot = self.outbox.fresh_slot();
        self.backlog_until(|backlog| backlog.applied_through > slot).await;
        shards.len()
    }

    async fn adopt_without_damage(&self) -> Epochs {
        let forgiven = self.grants.update(|grants| {
            let is_damaged = |phase: &Phase| matches!(phase, Phase::Unreadable(fault) if matches!(**fault, Fault::Damaged(_)));
            let damaged = grants.shards.iter_mut().filter(|(_, held)| is_damaged(&held.phase));
            Epochs::from_iter(damaged.map(|(shard, held)| {
                held.phase = Phase::Forgiven;
                (*shard, held.epoch)
            }))
        });
        let adopted =
            |grants: &mut GrantTable| forgiven.keys().all(|shard| !grants.shards[shard].phase.is_pending());
        self.grants.wait_for(|grants| adopted(grants).then_some(())).await;
        forgiven
    }

    /// This node has its packs' indexes in memory, so it bars only the objects in a lost pack. An heir would bar
    /// whole shards, so this drops what an heir could not read. It returns the objects that were there.
    async fn drop_lost_packs(&self) -> BTreeSet<Place> {
        let layers = self.holdings.read().manifest.layers.clone();
        let mut hit = BTreeSet::new();
        for (layer, lost) in layers.iter().zip(join_all(layers.iter().map(|it| self.lost_shards(it))).await) {
            if !lost.is_empty() && self.drop_from(layer, &lost).await {
                hit.extend(
                    layer.pack.entries.iter().map(|entry| entry.place).filter(|it| lost.contains(it.0)),
                );
            }
        }
        // Even if none was dropped: a merge may have copied a lost pack from the cache since the last checkpoint.
        self.save_checkpoint().await;
        hit
    }

    /// An outage is not among the causes, since it passes.
    async fn lost_shards(&self, layer: &Layer) -> ShardSet {
        self.files.forget(&layer.pack.id);
        let (_, faults) = self.files.load(layer).await;
        let damaged = faults.iter().filter(|(_, fault)| matches!(fault, Fault::Damaged(_)));
        damaged.flat_map(|(shards, _)| shards.iter()).collect()
    }

    /// Fails if the pack has been merged meanwhile, and so was not lost.
    async fn drop_from(&self, layer: &Layer, lost: &ShardSet) -> bool {
        let (layers, mut backoff) = (std::slice::from_ref(layer), Backoff::default());
        while !compact::claim(self, layers) {
            if !self.holdings.read().has(layer) {
                return false;
            }
            backoff.wait(&self.env).await;
        }
        self.holdings.write().replace(layers, layer.narrowed(|shard| !lost.contains(shard)));
        compact::release(self, layers);
        true
    }

    /// Takes an object from its holder, whose copy may rest on what was lost. Later commits can't be applied
    /// without the missing ones, so the state before those is written over them.
    async fn wind_back(self: &Arc<Self>, place: Place) {
        let Ok(hold) = Hold::take(self, place, true).await else { return };
        let chain = self.holdings.read().chain(&place);
        if !chain.has_gap() {
            return self.alarms.set(place, chain.head().alarm_ms);
        }
        let rewritten = async {
            let change = self.state_of(&chain.before_gap()).await?;
            Ok::<_, Box<dyn std::error::Error>>(OpenObject::new(hold, &Chain::default())?.commit(change)?)
        };
        if let Err(cause) = rewritten.await {
            tracing::error!(object = %place.1, cause, "an object stays barred; replace it with `leasehold import`");
        }
        _ = self.clone().room(true).await;
    }

    async fn state_of(&self, chain: &Chain) -> Result<Change, Fault> {
        if chain.head().size > MOST_REWRITTEN_BYTES {
            return Err(Fault::Damaged("what is left of it is too large to write again".into()));
        }
        let mut change = Change::new();
        let (_, files) =
            restore(&self.files, &chain.to_restore().unwrap_or_default(), std::collections::BTreeMap::new())
                .await?;
        files.iter().for_each(|(suffix, content)| change.put_file(suffix, content));
        (change.alarm_ms, change.name) = (Some(chain.head().alarm_ms), chain.head().name.clone());
        Ok(change)
    }
}
