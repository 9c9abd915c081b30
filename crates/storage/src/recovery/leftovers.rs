//! What the buckets still show of shards whose losses have been isolated, beyond what their owners hold.

use std::collections::BTreeMap;

use leasehold_bucket::BucketUrl;
use leasehold_model::{ObjectKey, ShardId};

use super::{
    Archive, EstateId, Portion, Problems,
    estate::{Faults, load_indexes},
    fall_back::{BackedUpShards, from_earlier_owners},
    unless_down,
};
use crate::{
    Fault, Remains,
    format::{Epochs, Layer, Loss, Manifest, Passed, Place, ShardSet},
    holdings::Holdings,
    packs::{Trail, Walk},
};

impl Archive {
    /// Shows `visit` what earlier owners have left of the wanted shards in other log buckets, unless a backup is later.
    /// An older copy of a bucket has that, though it lacks the packs that the shards left there.
    /// Returns the buckets that can't be read.
    pub async fn read_former_buckets(
        &self,
        wanted: impl Fn(ShardId) -> bool,
        backed_up: &BackedUpShards,
        visit: impl AsyncFn(Portion) -> Result<Problems, Fault>,
    ) -> Result<Vec<BucketUrl>, Fault> {
        let (files, homes) = (&self.files, BTreeMap::from_iter(self.roots.incarnations.iter().cloned()));
        let mut unread = Vec::new();
        for url in &self.roots.buckets {
            let is_away = |owner: &Option<_>| owner.is_some_and(|owner| homes.get(&owner) != Some(url));
            let away = self.roots.shards.iter().filter(|(owner, held)| wanted(held.shard) && is_away(owner));
            let (shards, bucket) =
                (away.map(|(_, it)| (it.shard, it.epoch)).collect(), files.buckets.open(url)?);
            let left =
                unless_down(&files.env, &bucket, from_earlier_owners(files, &bucket, &shards, backed_up));
            let left = left.await.flatten().inspect_err(|_| unread.push(url.clone()));
            for (part, passed) in left.unwrap_or_default() {
                let (part, faults) = load_indexes(files, part, Faults::new(), &ShardSet::default()).await;
                let mut holdings = Holdings::new(part);
                holdings.passed = passed;
                visit(Portion::new(files, holdings, faults)?).await?;
            }
        }
        Ok(unread)
    }

    /// Those of a shard's `lost` objects that have gone further in the `backup` than what remains of them here.
    pub async fn improved_by(
        &self,
        backup: &Portion,
        shard: ShardId,
        lost: Vec<(ObjectKey, Remains)>,
    ) -> Result<(Vec<(ObjectKey, Remains)>, Problems), Fault> {
        let (mut improved, mut others, mut unread) = (Vec::new(), Vec::new(), Problems::new());
        for (key, remains) in lost {
            match backup.improves_on(shard, key, remains).await {
                Ok(true) => improved.push((key, remains)),
                Ok(false) => others.push((key, remains)),
                Err(fault) => unread.push(fault.of_object(shard, key)?),
            }
        }
        // By checksums alone, so has an intact object that has repeated an earlier step since.
        let is_unsure = |(_, remains): &(_, _)| matches!(remains, Remains::MaybeEarlier { .. });
        if improved.iter().any(is_unsure)
            && let Some((before, after)) = self.around_lost_packs(shard).await?
        {
            let is_all_later = self.has_gone_past(backup, &before).await?;
            for unsure in Vec::from_iter(improved.extract_if(.., |it| is_unsure(it))) {
                let since = Trail::through(&after, (shard, unsure.0)).follow(&self.files).await?;
                let is_intact = is_all_later
                    || !since.finished().is_empty()
                    || self.has_repeated(backup, &before, (shard, unsure.0), unsure.1).await?;
                improved.extend((!is_intact).then_some(unsure));
            }
        }
        improved.extend(self.passed_in_tail(backup, shard, others).await?);
        Ok((improved, unread))
    }

    /// A copy that was taken in mid-fold has a pack that its checkpoint lacks. What remains of an object may be its state in
    /// that pack, which the copy's log leads past in one step.
    async fn passed_in_tail(
        &self,
        copy: &Portion,
        shard: ShardId,
        lost: Vec<(ObjectKey, Remains)>,
    ) -> Result<Vec<(ObjectKey, Remains)>, Fault> {
        let mut found = Vec::new();
        let Some(Passed(passed)) = copy.holdings.passed.as_ref().filter(|_| !lost.is_empty()) else {
            return Ok(found);
        };
        let Some((before, after)) = self.around_lost_packs(shard).await? else { return Ok(found) };
        let tail = copy.holdings.manifest.layers.last().map(|layer| &layer.pack.id);
        for (key, remains) in lost {
            let (Remains::Earlier(checksum) | Remains::MaybeEarlier { after: checksum, .. }) = remains else {
                continue;
            };
            let trails = [Trail::through(&before, (shard, key)), copy.holdings.trail((shard, key))];
            let [Ok(ours), Ok(theirs)] = &Trail::follow_all(&self.files, &trails).await[..] else { continue };
            // A pack that lies elsewhere, or follows a lost one, may be later than the copy, and only repeat a state.
            let is_in_copy = |layer: &&Layer| tail.is_some_and(|it| it.bucket == layer.pack.id.bucket);
            let is_passed = before.iter().filter(is_in_copy).any(|layer| trails[0].ends_in(&layer.pack))
                && (matches!(remains, Remains::Earlier(_))
                    || !after.iter().any(|it| it.pack.index.has(&(shard, key))))
                && ours.head().checksum.0 == checksum
                && theirs.head().checksum.0 != checksum
                && passed.contains(&ours.head().digest(&key));
            found.extend(is_passed.then_some((key, remains)));
        }
        Ok(found)
    }

    /// The layers of a shard's source before the first whose index is lost, and those after the last. Its heir may
    /// have merged them, but nothing is swept while the shard is barred.
    async fn around_lost_packs(&self, shard: ShardId) -> Result<Option<(Vec<Layer>, Vec<Layer>)>, Fault> {
        let Some((_, held)) = self.roots.shards.iter().find(|(_, held)| held.shard == shard) else {
            return Ok(None);
        };
        let Some(EstateId(id)) = &held.source else { return Ok(None) };
        let read = self.files.read_manifest(id).await;
        let estate = read.or_else(|fault| fault.damage().map(|_| Manifest::default()))?;
        let estate = estate.narrowed(Epochs::from([(shard, held.epoch)]));
        if estate.losses.iter().any(Loss::is_of_index) {
            return Ok(None);
        }
        let (mut before, mut run) = (None, Vec::new());
        for layer in &estate.layers {
            let (layer, mut unreadable) = self.files.load(layer).await;
            match unreadable.pop().map(|(_, fault)| fault.damage()).transpose()? {
                Some(_) => before = before.or(Some(std::mem::take(&mut run))),
                None => run.push(layer),
            }
        }
        Ok(before.map(|before| (before, run)))
    }

    /// Whether the object's last step follows a pack that these layers share with the backup, where only a step up to that
    /// pack is like it.
    async fn has_repeated(
        &self,
        backup: &Portion,
        layers: &[Layer],
        place: Place,
        remains: Remains,
    ) -> Result<bool, Fault> {
        let theirs = &backup.holdings.manifest.layers;
        let shared = layers.iter().enumerate().rev().find_map(|(here, ours)| {
            let is_same = |it: &Layer| it.pack.id == ours.pack.id && it.shards.contains(place.0);
            Some((here, theirs.iter().position(is_same)?))
        });
        let Some((here, there)) = shared else { return Ok(false) };
        let since = Trail::through(&layers[here + 1..], place).follow(&self.files).await?;
        let since_then = Trail::through(&theirs[there + 1..], place).follow(&backup.files).await?;
        Ok(!since.finished().is_empty() && !remains.is_passed_by(&since_then))
    }

    /// Whether some object ends these layers in a state that it never had in the backup. The backup's newest layer
    /// shows nothing, since a fold may have ended within the steps that it has composed.
    async fn has_gone_past(&self, backup: &Portion, layers: &[Layer]) -> Result<bool, Fault> {
        let (mut walk, newest) = (Walk::new(&self.files, layers), backup.holdings.manifest.layers.last());
        while let Some((place, chain)) =
            walk.next().await.or_else(|lost| lost.fault.damage().map(|_| None))?
        {
            if chain.head().exists() && newest.is_none_or(|layer| !layer.pack.index.has(&place)) {
                let Ok(then) = backup.holdings.trail(place).follow(&backup.files).await else { continue };
                if then.finished().iter().all(|link| link.step.after.checksum != chain.head().checksum) {
                    return Ok(backup.holdings.check_loss(&place).is_ok());
                }
            }
        }
        Ok(false)
    }
}
