//! Gives up what can't be read, when an operator says so, so that the rest serves again.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use leasehold_bucket::Backoff;

use super::{
    OpenObject, StorageNode, compact,
    grants::{Grant, GrantTable, Hold, Phase},
};
use crate::{
    Change, Fault,
    format::{Epochs, Layer, PART_BYTES, Place, Record},
    packs::{Chain, Merge, PackWriter, Walk},
    restore::restore,
};

/// An object's last readable state is written again as one commit, if it is no larger.
const MOST_REWRITTEN_BYTES: u64 = 64 << 20;
const CHECKS_AT_ONCE: usize = 32;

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

        let mut hit = self.replace_lost_packs().await;
        let (node, places) = (self.clone(), self.holdings.read().places());
        let is_broken = move |place: &Place| node.holdings.read().chain(place).has_gap();
        hit.extend(self.env.offload(move || Vec::from_iter(places.filter(is_broken))).await);
        // A deleted namespace is erased pack by pack, which leaves gaps meanwhile.
        hit.retain(|(_, key)| !self.compaction.forgotten.lock().contains(&key.namespace));
        let mut shards = BTreeSet::from_iter(shards.into_keys());
        shards.extend(hit.iter().map(|(shard, _)| *shard));
        self.grants.read(|grants| hit.iter().for_each(|place| grants.note_only_copy(place)));
        // All at once, since one that can't be stopped ends its process, and with that its neighbours' files.
        self.grants.read(|grants| hit.iter().filter_map(|it| grants.only_copy(it)).for_each(Grant::ask_back));
        for place in &hit {
            self.grants.wait_for(|grants| grants.only_copy(place).is_none().then_some(())).await;
        }
        for place in hit {
            self.wind_back(place).await;
            self.wind_backs.fetch_add(1, Relaxed);
        }
        let slot = self.outbox.fresh_slot();
        self.backlog_until(|backlog| backlog.applied_through > slot).await;
        shards.len()
    }

    async fn adopt_without_damage(&self) -> Epochs {
        // Only a first try shows whether a shard is damaged.
        let is_new =
            |grants: &GrantTable| grants.shards.values().any(|it| matches!(it.phase, Phase::Adopting));
        self.grants.wait_for(|grants| (!is_new(grants)).then_some(())).await;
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

    /// This node has its packs' indexes in memory, so it bars only the objects whose own patches are lost. An heir
    /// would bar whole shards, so this replaces each pack that is not all there. It returns those objects.
    async fn replace_lost_packs(&self) -> BTreeSet<Place> {
        let layers = self.holdings.read().manifest.layers.clone();
        let mut hit = BTreeSet::new();
        for (layer, is_lost) in layers.iter().zip(join_all(layers.iter().map(|it| self.is_lost(it))).await) {
            if is_lost {
                hit.extend(self.salvage(layer).await);
            }
        }
        // Even if none was replaced: a merge may have copied a lost pack from the cache since the last checkpoint.
        self.save_checkpoint().await;
        hit
    }

    /// Whether it lacks a part or its index. An outage is not among the causes, since it passes.
    async fn is_lost(&self, layer: &Layer) -> bool {
        self.files.forget(&layer.pack.id);
        let (_, faults) = self.files.load(layer).await;
        let (id, length) = (&layer.pack.id, layer.pack.total_bytes());
        let ends = (1..=length.div_ceil(PART_BYTES)).map(|count| length.min(count * PART_BYTES));
        let parts = stream::iter(ends).map(|end| self.files.read_uncached(id, end - 1..end));
        let parts: Vec<_> = parts.buffer_unordered(CHECKS_AT_ONCE).collect().await;
        let mut faults =
            faults.into_iter().map(|(_, fault)| fault).chain(parts.into_iter().filter_map(Result::err));
        faults.any(|fault| matches!(fault, Fault::Damaged(_)))
    }

    /// Replaces a pack with what can be read of it, and returns the objects that are left out.
    async fn salvage(&self, layer: &Layer) -> BTreeSet<Place> {
        let (layers, mut backoff) = (std::slice::from_ref(layer), Backoff::default());
        while !compact::claim(self, layers) {
            // It has been merged meanwhile, and so was not lost.
            if !self.holdings.read().has(layer) {
                return BTreeSet::new();
            }
            backoff.wait(&self.env).await;
        }
        loop {
            match self.copy_what_is_left(layers).await {
                Ok((copy, lost)) => {
                    self.holdings.write().replace(layers, copy);
                    compact::release(self, layers);
                    return lost;
                }
                Err(cause) => tracing::debug!(%cause, "could not copy what is left of a pack"),
            }
            backoff.wait(&self.env).await;
        }
    }

    async fn copy_what_is_left(&self, layers: &[Layer]) -> Result<(Option<Layer>, BTreeSet<Place>), Fault> {
        let chains = || Walk::new(layers).map(|(place, chain)| (place, chain.without_needless_patches()));
        let checks = stream::iter(chains()).map(|(place, chain)| async move {
            let links = [chain.finished(), chain.unfinished()].concat();
            let mut merge = Merge::new(&self.files, &links);
            loop {
                match merge.next().await {
                    Ok(Some(_)) => {}
                    Ok(None) => return Ok(None),
                    Err(Fault::Damaged(_)) => break,
                    Err(outage) => return Err(outage),
                }
            }
            // Its holder may be about to leave of its own accord.
            self.grants.read(|grants| grants.note_only_copy(&place));
            Ok(Some(place))
        });
        let lost: Vec<_> = checks.buffer_unordered(CHECKS_AT_ONCE).try_collect().await?;
        let lost = BTreeSet::from_iter(lost.into_iter().flatten());
        let (id, left) = (self.pins.lock().new_file(), chains().filter(|(it, _)| !lost.contains(it)));
        Ok((PackWriter::new(&self.files, &self.bucket, id).write(left).await?, lost))
    }

    /// Takes an object from its holder, who first saves it whole if it can. Failing that, later commits can't be
    /// applied without the missing ones, so the state before those is written over them.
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
