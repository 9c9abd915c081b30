//! Gives up what can't be read, when an operator says so, so that the rest serves again.
//!
//! It takes two steps, and all that was hit stays barred between them, through moves and failovers too:
//!
//! 1. [`Storage::isolate_losses`] stops relying on the lost files, which lets barred objects be written.
//! 2. A backup is put back, if there is one, for each object that it has more of than [`Storage::remains`].
//! 3. [`Storage::accept_losses`] lifts the bars.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use leasehold_bucket::Backoff;
use leasehold_model::{Epoch, ObjectKey, ShardId};
use tokio::sync::oneshot;

use super::{
    OpenObject, Storage, StorageNode, compact,
    grants::{Grant, GrantTable, Hold, Phase},
};
use crate::{
    Change, Deposed, Fault, Remains,
    format::{Epochs, Fingerprint, Layer, Loss, PART_BYTES, Place, Record},
    packs::{Chain, Merge, PackWriter, Walk},
    restore::restore,
};

/// An object's last readable state is written again as one commit, if it is no larger.
const MOST_REWRITTEN_BYTES: u64 = 64 << 20;
const CHECKS_AT_ONCE: usize = 32;

/// The shards in which objects are barred.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Barred {
    pub shards: BTreeMap<ShardId, Epoch>,
    /// How many of them are barred whole, since it is not known which objects they had.
    pub whole: usize,
    /// How many objects of the other shards have nothing left. Only isolating finds that out.
    pub emptied: usize,
}

impl Storage {
    /// What is barred by a recorded loss, or by damage that keeps a shard from being adopted.
    pub async fn barred(&self) -> Result<Barred, Deposed> {
        self.node.unless_deposed(self.node.barred()).await
    }

    /// Lets go of the files that are lost, and keeps all that they touched barred. They can't be put back after
    /// that, so only an operator asks for it. The result also has the shards whose objects were saved from their holders.
    ///
    /// `surveyed` has the [barred](Self::barred) shards that the operator knows of, each with the epoch as of which a
    /// backup has it. Any other that can't be adopted is left as it is, and is not in the result.
    pub async fn isolate_losses(
        &self,
        surveyed: BTreeMap<ShardId, Option<Epoch>>,
    ) -> Result<Barred, Deposed> {
        self.in_turn(|node| async move { node.isolate_losses(surveyed).await }).await
    }

    /// What a backup would overwrite. `None` if it must not, since the object isn't barred or may have its latest state.
    pub fn remains(&self, shard: ShardId, key: ObjectKey) -> Option<Remains> {
        self.serving_epoch(shard).and_then(|_| self.node.holdings.read().remains(&(shard, key)))
    }

    /// Serves these isolated shards again, from what can still be read. Those that have changed hands since stay barred.
    pub async fn accept_losses(&self, shards: BTreeMap<ShardId, Epoch>) -> Result<(), Deposed> {
        self.in_turn(|node| async move { node.accept_losses(shards).await }).await
    }

    /// A step goes on if its caller gives up, and the next waits for it. Once it has replaced a pack, nothing
    /// else knows which objects have yet to be saved.
    async fn in_turn<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        step: impl FnOnce(Arc<StorageNode>) -> F,
    ) -> Result<T, Deposed> {
        let turn = self.node.unless_deposed(self.node.accepting.clone().lock_owned()).await?;
        let (step, (done, outcome)) = (step(self.node.clone()), oneshot::channel());
        self.node.spawn(async move {
            _ = done.send(step.await);
            drop(turn);
        });
        outcome.await.map_err(|_| Deposed)
    }
}

fn damage_of(phase: &Phase) -> Option<Arc<str>> {
    match phase {
        Phase::Unreadable(fault) => Fault::clone(fault).damage().ok(),
        Phase::Forgiven(cause, _) => Some(cause.clone()),
        _ => None,
    }
}

impl StorageNode {
    /// Only a first try shows whether a shard is damaged.
    async fn until_adoptions_are_tried(&self) {
        let is_new =
            |grants: &GrantTable| grants.shards.values().any(|it| matches!(it.phase, Phase::Adopting));
        self.grants.wait_for(|grants| (!is_new(grants)).then_some(())).await;
    }

    async fn barred(&self) -> Barred {
        self.until_adoptions_are_tried().await;
        self.grants.read(|grants| {
            let unadopted = grants.shards.iter().filter(|(_, held)| damage_of(&held.phase).is_some());
            let mut shards = Epochs::from_iter(unadopted.map(|(shard, held)| (*shard, held.epoch)));
            let manifest = &self.holdings.read().manifest;
            let held = |shard| Some((shard, *manifest.epochs.get(&shard)?));
            shards.extend(manifest.lost_shards().into_keys().filter_map(held));
            let whole = shards.len();
            shards.extend(manifest.losses.iter().filter_map(|loss| held(loss.shard)));
            Barred { shards, whole, emptied: 0 }
        })
    }

    async fn isolate_losses(self: &Arc<Self>, surveyed: BTreeMap<ShardId, Option<Epoch>>) -> Barred {
        self.adopt_without_damage(surveyed).await;
        let mut hit = self.replace_lost_packs().await;
        hit.extend(self.with_gaps().await);
        hit.retain(|place| !self.is_forgotten(place));
        self.grants.read(|grants| hit.iter().for_each(|place| grants.note_only_copy(place)));
        // All at once, since one that can't be stopped ends its process, and with that its neighbours' files.
        self.grants.read(|grants| hit.iter().filter_map(|it| grants.only_copy(it)).for_each(Grant::ask_back));
        for place in &hit {
            self.grants.wait_for(|grants| grants.only_copy(place).is_none().then_some(())).await;
        }
        for place in &hit {
            if let Ok(_hold) = Hold::take(self, *place, true).await {
                let alarm_ms = self.holdings.read().chain(place).head().alarm_ms;
                self.alarms.set(*place, alarm_ms);
            }
        }
        let mut barred = Barred { emptied: self.count_emptied().await, ..self.barred().await };
        let epochs = &self.holdings.read().manifest.epochs;
        // No backup can be put back into a shard until it is adopted, so its bar must not be lifted if another run does that.
        barred.shards.retain(|shard, epoch| epochs.get(shard) == Some(epoch));
        barred.shards.extend(hit.iter().filter_map(|(shard, _)| epochs.get_key_value(shard)));
        barred
    }

    async fn accept_losses(self: &Arc<Self>, shards: Epochs) {
        let shards = self.holdings.read().held(shards);
        if shards.is_empty() {
            return;
        }
        for place in self.with_gaps().await {
            if shards.contains_key(&place.0) && !self.is_forgotten(&place) {
                self.wind_back(place).await;
            }
        }
        let slot = self.outbox.push(Record::AcceptLoss(shards, None), 0);
        self.backlog_until(|backlog| backlog.applied_through > slot).await;
        self.wind_backs.fetch_add(1, Relaxed);
    }

    /// A deleted namespace is erased pack by pack, which leaves gaps meanwhile.
    fn is_forgotten(&self, (_, key): &Place) -> bool {
        self.compaction.forgotten.lock().contains(&key.namespace)
    }

    async fn with_gaps(self: &Arc<Self>) -> BTreeSet<Place> {
        let (node, places) = (self.clone(), self.holdings.read().places());
        let has_gap = move |place: &Place| node.holdings.read().chain(place).has_gap();
        self.env.offload(move || places.filter(has_gap).collect()).await
    }

    /// A loss names its object only by a fingerprint, and one with nothing left may have no chain.
    async fn count_emptied(self: &Arc<Self>) -> usize {
        let (node, places) = (self.clone(), self.holdings.read().places());
        let count = move || {
            let named = |loss: &Loss| Some((loss.shard, loss.object?));
            let mut emptied =
                BTreeSet::from_iter(node.holdings.read().manifest.losses.iter().filter_map(named));
            for place in places {
                let object = (place.0, Fingerprint::of(&place.1));
                if !node.is_forgotten(&place)
                    && node.holdings.read().remains(&place) == Some(Remains::Nothing)
                {
                    emptied.insert(object);
                } else {
                    emptied.remove(&object);
                }
            }
            emptied.len()
        };
        self.env.offload(count).await
    }

    async fn adopt_without_damage(&self, surveyed: BTreeMap<ShardId, Option<Epoch>>) {
        self.until_adoptions_are_tried().await;
        let forgiven = self.grants.update(|grants| {
            Vec::from_iter(grants.shards.iter_mut().filter_map(|(shard, held)| {
                held.phase = Phase::Forgiven(damage_of(&held.phase)?, *surveyed.get(shard)?);
                Some(*shard)
            }))
        });
        let adopted =
            |grants: &mut GrantTable| forgiven.iter().all(|shard| !grants.shards[shard].phase.is_pending());
        self.grants.wait_for(|grants| adopted(grants).then_some(())).await;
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
                    self.holdings.write().salvage(layer, copy, &lost);
                    compact::release(self, layers);
                    return lost.into_keys().collect();
                }
                Err(cause) => tracing::debug!(%cause, "could not copy what is left of a pack"),
            }
            backoff.wait(&self.env).await;
        }
    }

    async fn copy_what_is_left(
        &self,
        layers: &[Layer],
    ) -> Result<(Option<Layer>, BTreeMap<Place, Arc<str>>), Fault> {
        let chains = || Walk::new(layers).map(|(place, chain)| (place, chain.without_needless_patches()));
        let checks = stream::iter(chains()).map(|(place, chain)| async move {
            let links = [chain.finished(), chain.unfinished()].concat();
            let mut merge = Merge::new(&self.files, &links);
            let cause = loop {
                match merge.next().await {
                    Ok(Some(_)) => {}
                    Ok(None) => return Ok(None),
                    Err(fault) => break fault.damage()?,
                }
            };
            // Its holder may be about to leave of its own accord.
            self.grants.read(|grants| grants.note_only_copy(&place));
            Ok::<_, Fault>(Some((place, cause)))
        });
        let lost: Vec<_> = checks.buffer_unordered(CHECKS_AT_ONCE).try_collect().await?;
        let lost = BTreeMap::from_iter(lost.into_iter().flatten());
        let (id, left) = (self.pins.lock().new_file(), chains().filter(|(it, _)| !lost.contains_key(it)));
        Ok((PackWriter::new(&self.files, &self.bucket, id).write(left).await?, lost))
    }

    /// Later commits can't be applied without the missing ones, so the state before those is written over them.
    async fn wind_back(self: &Arc<Self>, place: Place) {
        let Ok(hold) = Hold::take(self, place, true).await else { return };
        let chain = self.holdings.read().chain(&place);
        if !chain.has_gap() {
            return;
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
            restore(&self.files, &chain.to_restore().unwrap_or_default(), BTreeMap::new()).await?;
        files.iter().for_each(|(suffix, content)| change.put_file(suffix, content));
        (change.alarm_ms, change.name) = (Some(chain.head().alarm_ms), chain.head().name.clone());
        Ok(change)
    }
}
