//! Finds the latest that is left of a shard whose loss an operator accepts, and compares that with a backup.
//!
//! No step has a time, and merges change packs' names. But epochs order a shard's owners, and an owner's slots and file numbers order
//! what it wrote. What is left is given up only for a backup that is known to have all of it and more.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use leasehold_bucket::Bucket;
use leasehold_model::{Epoch, Incarnation, ShardId, Slot};
use serde::{Deserialize, Serialize};

use super::{
    Home, Stage, Trace, Traces,
    estate::{Faults, load_indexes},
    settle::SETTLER_NUMBERS,
};
use crate::{
    Fault,
    format::{Epochs, FileId, Framed, Manifest, Passed, Reach, ShardSet},
    packs::{Files, Walk},
};

/// How far a backup has a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackedUp {
    pub(super) epoch: Epoch,
    /// The highest number of each writer's packs that the shard's owner had.
    last_packs: Arc<BTreeMap<Incarnation, u64>>,
    /// How much of that owner's log it has.
    slots: Slot,
    /// A backup of 0.4.0 doesn't say that. These are the digests of the states that it took from the log.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    logged: Vec<u64>,
}

pub type BackedUpShards = BTreeMap<ShardId, BackedUp>;

impl BackedUp {
    /// For each of the `wanted` shards that a backup's estate has without a loss.
    pub(super) async fn all_in(
        files: &Files,
        id: &FileId,
        estate: &Manifest,
        wanted: &Epochs,
    ) -> Result<BackedUpShards, Fault> {
        let mut names =
            Vec::from_iter(estate.layers.iter().map(|it| (it.pack.id.incarnation, it.pack.id.number)));
        names.sort();
        let (last_packs, mut epochs) = (Arc::new(BTreeMap::from_iter(names)), estate.epochs.clone());
        epochs.retain(|shard, _| wanted.contains_key(shard));
        estate.losses.iter().for_each(|loss| _ = epochs.remove(&loss.shard));
        let (slots, mut logged) = match beside(files, id, Reach::PART).await? {
            Some(Reach { slots, .. }) => (slots, BTreeMap::new()),
            None => (Slot(0), logged_in(files, id, estate.narrowed(epochs.clone())).await?),
        };
        let describe = |(shard, epoch)| {
            let logged = logged.remove(&shard).unwrap_or_default();
            (shard, Self { epoch, last_packs: last_packs.clone(), slots, logged })
        };
        Ok(epochs.into_iter().map(describe).collect())
    }

    /// One that has no slots was taken as the shard moved, and has all of its epoch or none of it.
    pub fn precedes(&self, other: &Self) -> bool {
        self.epoch < other.epoch
            || (self.epoch == other.epoch && (Slot(1)..other.slots).contains(&self.slots))
    }

    /// Whether it was taken after the end of what is left of an owner's log.
    pub(super) fn is_after(&self, epoch: Epoch, left: &Left) -> bool {
        let last_pack = self.last_packs.get(&left.owner).copied();
        // With no fold between them, one tail is the start of the other.
        let has_longer_tail = last_pack >= left.last_pack
            && left.passed.as_ref().is_some_and(|passed| self.logged.iter().any(|it| !passed.contains(it)));
        let has_more =
            self.slots > left.reached.slots || last_pack > left.reached.checkpoint || has_longer_tail;
        self.epoch > epoch || (self.epoch == epoch && has_more)
    }
}

/// A backup folds the log's tail into a pack beside its estate.
async fn logged_in(
    files: &Files,
    id: &FileId,
    mut estate: Manifest,
) -> Result<BTreeMap<ShardId, Vec<u64>>, Fault> {
    estate.layers.retain(|layer| layer.pack.id.incarnation == id.incarnation);
    let (tail, faults) = load_indexes(files, estate, Faults::new(), &ShardSet::default()).await;
    faults.into_values().next().map_or(Ok(()), |fault| Err(Fault::clone(&fault)))?;
    let (mut walk, mut logged) = (Walk::new(files, &tail.layers), BTreeMap::<_, Vec<_>>::new());
    while let Some(((shard, key), chain)) = walk.next().await.map_err(|lost| lost.fault)? {
        logged.entry(shard).or_default().extend(chain.finished().last().map(|it| it.step.after.digest(&key)));
    }
    Ok(logged)
}

/// How much is left of an owner's log.
pub(super) struct Left {
    owner: Incarnation,
    reached: Reach,
    /// The last that the owner itself wrote.
    last_pack: Option<u64>,
    passed: Option<BTreeSet<u64>>,
}

impl Left {
    fn new(owner: Incarnation, estate: &Manifest, reached: Reach, passed: Option<Passed>) -> Self {
        let packs = estate.layers.iter().map(|layer| &layer.pack.id).filter(|id| id.incarnation == owner);
        let last_pack = packs.map(|id| id.number).filter(|number| *number < SETTLER_NUMBERS).max();
        Self { owner, reached, last_pack, passed: passed.map(|passed| passed.0.into_iter().collect()) }
    }

    /// An estate that doesn't say has all of its epoch.
    pub(super) async fn of(files: &Files, id: &FileId, estate: &Manifest) -> Result<Self, Fault> {
        let reached = beside(files, id, Reach::PART).await?.unwrap_or(Reach::ALL);
        Ok(Self::new(id.incarnation, estate, reached, beside(files, id, Passed::PART).await?))
    }
}

async fn beside<T: Framed>(files: &Files, estate: &FileId, part: u64) -> Result<Option<T>, Fault> {
    let read = files.read_dispensable(estate, &part.to_string(), None).await;
    let frame = read.map(Some).or_else(|fault| fault.damage().map(|_| None))?;
    Ok(frame.and_then(|frame| T::from_frame(&frame).ok()))
}

/// What a bucket has of `shards` from their earlier owners, for shards whose source is gone, as it is from an older
/// copy of that bucket. It leaves out those of which it has nothing, or less than a backup. Each part has the states that its log passed.
pub(super) async fn from_earlier_owners(
    files: &Files,
    bucket: &Bucket,
    shards: &Epochs,
    backed_up: &BackedUpShards,
) -> Result<Vec<(Manifest, Option<Passed>)>, Fault> {
    let (mut parts, mut before) = (Vec::new(), shards.clone());
    while !before.is_empty() {
        let counts = |shard, trace: &Trace| before.get(&shard).is_some_and(|epoch| trace.epoch < *epoch);
        let mut by_file = BTreeMap::<_, Epochs>::new();
        for (shard, Trace { epoch, stage, file }) in Traces::matching(files, bucket, counts).await?.0 {
            by_file.entry((file, stage)).or_default().insert(shard, epoch);
        }
        before.clear();
        for ((file, stage), held) in by_file {
            let (left, reached) = left_by(files, bucket, &file, &stage, &held).await?;
            let (lost, mut used) = (left.lost_shards(), Epochs::new());
            for (shard, epoch) in held {
                if !left.epochs.contains_key(&shard)
                    || (lost.contains_key(&shard) && !left.has_packs_of(shard))
                {
                    before.insert(shard, epoch);
                } else if !backed_up.get(&shard).is_some_and(|it| it.is_after(epoch, &reached)) {
                    used.insert(shard, shards[&shard]);
                }
            }
            parts.push((left.narrowed(used), reached.passed.map(|it| Passed(it.into_iter().collect()))));
        }
    }
    Ok(parts)
}

async fn left_by(
    files: &Files,
    bucket: &Bucket,
    file: &FileId,
    stage: &Stage,
    held: &Epochs,
) -> Result<(Manifest, Left), Fault> {
    if *stage == Stage::Left {
        let estate = files.read_manifest(file).await?;
        return Left::of(files, file, &estate).await.map(|left| (estate, left));
    }
    let home = Home { keeps_remains: true, ..Home::new(files, bucket, file.incarnation) };
    let (number, checkpoint) = home.last_listed_checkpoint().await?;
    let (reached, passed, estate) = if may_read_log(&checkpoint.manifest.epochs, held) {
        let mut holdings = home.replay(Slot(0), held).await?;
        (holdings.reached, holdings.passed.take(), home.fold(bucket, holdings).await)
    } else {
        let mut same = held.clone();
        same.retain(|shard, epoch| checkpoint.manifest.epochs.get(shard) == Some(epoch));
        (
            Reach { checkpoint: number, slots: checkpoint.replay_from },
            None,
            checkpoint.manifest.narrowed(same),
        )
    };
    let left = Left::new(file.incarnation, &estate, reached, passed);
    Ok((estate, left))
}

/// Only a node that is given some of a jurisdiction's shards is known to be in it.
pub(super) fn may_read_log(its_shards: &Epochs, own: &Epochs) -> bool {
    let is_inside = |shard: &ShardId| own.keys().any(|own| own.group() == shard.group());
    its_shards.keys().filter(|shard| shard.group().jurisdiction().is_some()).all(is_inside)
}
