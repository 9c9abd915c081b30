//! Gives up what can't be read, when an operator says so, so that the rest serves again.
//!
//! It takes two steps, and all that was hit stays barred between them, through moves and failovers too:
//!
//! 1. [`Storage::isolate_losses`] stops relying on the lost files, which lets barred objects be written.
//! 2. A backup is put back, if there is one, for each object that it has more of than [`Storage::remains`].
//! 3. [`Storage::accept_losses`] lifts the bars.

mod returning;
mod salvage;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use leasehold_bucket::Backoff;
use leasehold_model::{Epoch, ObjectKey, ShardId};
use tokio::sync::oneshot;

use super::{
    OpenObject, Storage, StorageNode,
    grants::{Grant, GrantTable, Hold, Phase},
};
use crate::{
    BackedUp, Change, Deposed, Fault, OpenError, Remains,
    format::{Epochs, Fingerprint, Loss, Place, Record},
    packs::{Chain, LostBlock, Trail, Walk, give_way},
    restore::restore,
};

/// An object's last readable state is written again as one commit, if it is no larger.
const MOST_REWRITTEN_BYTES: u64 = 64 << 20;

/// The shards in which objects are barred.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Barred {
    pub shards: BTreeMap<ShardId, Epoch>,
    /// How many of them are barred whole, since it is not known which objects they had.
    pub whole: usize,
    /// How many objects of the other shards have nothing left. Only isolating finds that out.
    pub emptied: usize,
    /// The shards that were served here all through the step. Any other may have damage that it didn't see.
    pub examined: BTreeMap<ShardId, Epoch>,
}

impl Storage {
    /// What is barred by a recorded loss, or by damage that keeps a shard from being adopted.
    pub async fn barred(&self) -> Result<Barred, Deposed> {
        self.node.unless_deposed(self.node.barred()).await
    }

    /// Lets go of the files that are lost, and keeps all that they touched barred. They can't be put back after
    /// that, so only an operator asks for it. The result also has the shards whose objects were saved from their holders.
    ///
    /// `surveyed` has the [barred](Self::barred) shards that the operator knows of, each with how far a
    /// backup has it. Any other that can't be adopted is left as it is, and is not in the result.
    pub async fn isolate_losses(
        &self,
        surveyed: BTreeMap<ShardId, Option<BackedUp>>,
    ) -> Result<Barred, Deposed> {
        self.in_turn(|node| async move { node.isolate_losses(surveyed).await }).await
    }

    /// Resolves while [isolating](Self::isolate_losses) waits for a bucket that may have an older state of a lost shard.
    pub async fn outage_in_isolating(&self) -> Arc<Fault> {
        let outage_of = |phase: &Phase| match phase {
            Phase::Forgiven(.., outage) => outage.clone(),
            _ => None,
        };
        self.node.grants.wait_for(|grants| grants.shards.values().find_map(|it| outage_of(&it.phase))).await
    }

    /// What a backup would overwrite. `None` if it must not, since the object isn't barred or may have its latest state.
    pub async fn remains(&self, shard: ShardId, key: ObjectKey) -> Result<Option<Remains>, OpenError> {
        let epoch = self.serving_epoch(shard);
        let chain = self.node.chain((shard, key)).await.map_err(|fault| fault.opening(key))?;
        let remains = self.node.holdings.read().remains(&(shard, key), &chain);
        Ok(remains.filter(|_| epoch.is_some() && epoch == self.serving_epoch(shard)))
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

fn unless_damaged(chain: Result<Chain, Fault>) -> Result<Option<Chain>, Fault> {
    chain.map(Some).or_else(|fault| fault.damage().map(|_| None))
}

fn damage_of(phase: &Phase) -> Option<Arc<str>> {
    match phase {
        Phase::Unreadable(fault) => Fault::clone(fault).damage().ok(),
        Phase::Forgiven(cause, ..) => Some(cause.clone()),
        _ => None,
    }
}

fn served(grants: &GrantTable) -> Epochs {
    let served = grants.shards.iter().filter(|(_, held)| matches!(held.phase, Phase::Serving));
    served.map(|(shard, held)| (*shard, held.epoch)).collect()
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
            Barred { shards, whole, emptied: 0, examined: served(grants) }
        })
    }

    async fn isolate_losses(self: &Arc<Self>, surveyed: BTreeMap<ShardId, Option<BackedUp>>) -> Barred {
        self.adopt_without_damage(surveyed).await;
        let at_first = self.grants.read(served);
        let mut hit = self.replace_lost_packs().await;
        hit.extend(self.outwaiting(|| self.with_gaps()).await);
        hit.retain(|place| !self.is_forgotten(place));
        self.grants.read(|grants| hit.iter().for_each(|place| grants.note_only_copy(place)));
        // All at once, since one that can't be stopped ends its process, and with that its neighbours' files.
        self.grants.read(|grants| hit.iter().filter_map(|it| grants.only_copy(it)).for_each(Grant::ask_back));
        for place in &hit {
            self.grants.wait_for(|grants| grants.only_copy(place).is_none().then_some(())).await;
        }
        for place in &hit {
            if let Ok(_hold) = Hold::take(self, *place, true).await
                && let Some(chain) = self.chain_unless_lost(*place).await
            {
                self.alarms.set(*place, chain.head().alarm_ms);
            }
        }
        let mut barred =
            Barred { emptied: self.outwaiting(|| self.count_emptied()).await, ..self.barred().await };
        barred.examined.retain(|shard, epoch| at_first.get(shard) == Some(epoch));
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
        for place in self.outwaiting(|| self.with_gaps()).await {
            if shards.contains_key(&place.0) && !self.is_forgotten(&place) {
                self.wind_back(place).await;
            }
        }
        self.restart_history().await;
        let slot = self.outbox.push(Record::AcceptLoss(shards, None), 0);
        self.backlog_until(|backlog| backlog.applied_through > slot).await;
        self.wind_backs.fetch_add(1, Relaxed);
    }

    /// A deleted namespace is erased pack by pack, which leaves gaps meanwhile.
    pub(super) fn is_forgotten(&self, (_, key): &Place) -> bool {
        self.compaction.forgotten.lock().contains(&key.namespace)
    }

    /// Repeats work for as long as an outage stops it.
    async fn outwaiting<T, F: Future<Output = Result<T, Fault>>>(&self, work: impl Fn() -> F) -> T {
        let mut backoff = Backoff::default();
        loop {
            match work().await {
                Ok(done) => return done,
                Err(cause) => tracing::debug!(%cause, "could not read what is left after a loss"),
            }
            backoff.wait(&self.env).await;
        }
    }

    async fn chain_unless_lost(&self, place: Place) -> Option<Chain> {
        self.outwaiting(|| async move { unless_damaged(self.chain(place).await) }).await
    }

    /// Shows `visit` each object of the shards that it `wants` that a readable index block names, with its chain unless that needs a damaged one.
    /// It gives the blocks that it could not read. The only error is an outage.
    pub(super) async fn visit_objects(
        &self,
        wants: impl Fn(ShardId) -> bool + Copy + Send + Sync + 'static,
        mut visit: impl FnMut(Place, Option<Chain>),
    ) -> Result<Vec<LostBlock>, Fault> {
        let mut places = {
            let holdings = self.holdings.read();
            let mut walk = Walk::new(&self.files, &[]);
            holdings.manifest.layers.iter().for_each(|layer| walk.add(layer, move |shard, _| wants(shard)));
            holdings.places(walk)
        };
        while let batch @ [_, ..] = &places.next_batch().await?[..] {
            let batch = Vec::from_iter(batch.iter().copied().filter(|place| wants(place.0)));
            let trails = Vec::from_iter(batch.iter().map(|place| self.holdings.read().trail(*place)));
            for (place, chain) in batch.iter().zip(Trail::follow_all(&self.files, &trails).await) {
                visit(*place, unless_damaged(chain)?);
            }
            give_way().await;
        }
        Ok(places.lost)
    }

    async fn with_gaps(&self) -> Result<BTreeSet<Place>, Fault> {
        let mut found = BTreeSet::new();
        self.visit_objects(
            |_| true,
            |place, chain| found.extend(chain.filter(Chain::has_gap).map(|_| place)),
        )
        .await?;
        Ok(found)
    }

    /// A loss names its object only by a fingerprint, and one with nothing left may have no chain.
    async fn count_emptied(&self) -> Result<usize, Fault> {
        let named = |loss: &Loss| Some((loss.shard, loss.object?));
        let mut emptied = BTreeSet::from_iter(self.holdings.read().manifest.losses.iter().filter_map(named));
        let count = |place: Place, chain: Option<Chain>| {
            let object = (place.0, Fingerprint::of(&place.1));
            let remains = chain.and_then(|chain| self.holdings.read().remains(&place, &chain));
            if !self.is_forgotten(&place) && remains == Some(Remains::Nothing) {
                emptied.insert(object);
            } else {
                emptied.remove(&object);
            }
        };
        self.visit_objects(|_| true, count).await?;
        Ok(emptied.len())
    }

    async fn adopt_without_damage(&self, surveyed: BTreeMap<ShardId, Option<BackedUp>>) {
        self.until_adoptions_are_tried().await;
        let forgiven = self.grants.update(|grants| {
            Vec::from_iter(grants.shards.iter_mut().filter_map(|(shard, held)| {
                held.phase = Phase::Forgiven(damage_of(&held.phase)?, surveyed.get(shard)?.clone(), None);
                Some(*shard)
            }))
        });
        let adopted =
            |grants: &mut GrantTable| forgiven.iter().all(|shard| !grants.shards[shard].phase.is_pending());
        self.grants.wait_for(|grants| adopted(grants).then_some(())).await;
    }

    /// Later commits can't be applied without the missing ones, so the state before those is written over them.
    async fn wind_back(self: &Arc<Self>, place: Place) {
        let Ok(hold) = Hold::take(self, place, true).await else { return };
        let Some(chain) = self.chain_unless_lost(place).await.filter(Chain::has_gap) else { return };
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
        let (_, files) = restore(&self.files, &chain.to_restore()?, BTreeMap::new()).await?;
        files.iter().for_each(|(suffix, content)| change.put_file(suffix, content));
        (change.alarm_ms, change.name) = (Some(chain.head().alarm_ms), chain.head().name.clone());
        Ok(change)
    }
}
