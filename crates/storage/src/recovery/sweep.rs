//! Deletes the files that no saved record can lead to any more. Nothing else deletes under `state/`.
//!
//! Shards move while a sweep runs, so it reads in the order that references travel:
//!
//! 1. List the files. A later file is never deleted.
//! 2. Ask who is alive. A listed file of anyone else is not being written any more.
//! 3. Read each live incarnation's checkpoint, and keep what it names or has not yet numbered.
//! 4. Read the map. For each shard that its owner's checkpoint didn't hold, keep its source.
//! 5. Read the [traces](super::traces) among what is left of others. Delete only if the map has passed them all.
//!
//! Step 5 is the saved record that an incarnation is settled. That the map lacks it is none, since the map may be older than it.
//!
//! With 4 before 3, a shard could leave its owner in between, and be in neither.
//!
//! A shard that is lost whole may be missing the very record that named its packs, and those can be
//! anybody's. So nothing at all is deleted until an operator has accepted that loss. Nor are past incarnations' files in a
//! bucket that may be an older copy of the one that a node's shards came from.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use leasehold_bucket::{Bucket, BucketError, BucketUrl, Buckets, Listed};
use leasehold_model::{Env, Incarnation, ShardId, Slot};

use super::{Assignment, EstateId, Home, SweptBy, Tenure, returned::estates_with_losses, traces};
use crate::{
    Fault,
    format::{Checkpoint, FileId, Loss, Manifest, STATE_PREFIX},
    packs::Files,
};

const READS_IN_FLIGHT: usize = 16;
/// Among hundreds of nodes, some trim their logs just as they are read.
const POINTER_ATTEMPTS: usize = 8;

/// What the coordinator's saved records say about storage.
#[derive(Clone, Debug, Default)]
pub struct Roots {
    /// Every incarnation that has joined and whose settlement is not yet recorded, with its bucket.
    pub incarnations: Vec<(Incarnation, BucketUrl)>,
    /// Every bucket, beside the control bucket, that an incarnation has ever used.
    pub buckets: Vec<BucketUrl>,
    /// Every shard that has an owner or a source.
    pub shards: Vec<(Option<Incarnation>, Assignment)>,
    /// The last [`Storage::needed_slots`](crate::Storage::needed_slots) that each incarnation reported.
    pub needed_slots: BTreeMap<Incarnation, Slot>,
    /// The incarnations whose logs a sweep may not read, each with the last checkpoint that it has
    /// reported. With none, all its files are kept.
    pub unread_logs: BTreeMap<Incarnation, Option<u64>>,
    /// The shards whose [tenure](Tenure::is_ending) is ending.
    pub ending: BTreeSet<ShardId>,
    /// The buckets whose traces the leader has yet to read. They are not swept.
    pub unsurveyed: Vec<BucketUrl>,
    /// Of the map that they are from.
    pub version: Option<SweptBy>,
}

impl Roots {
    pub(super) fn tenures(&self) -> BTreeMap<ShardId, Tenure> {
        let tenure = |&(owner, Assignment { shard, epoch, .. }): &(_, _)| {
            (shard, Tenure { owner, epoch, is_ending: self.ending.contains(&shard) })
        };
        self.shards.iter().map(tenure).collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Swept {
    pub deleted_files: u64,
    pub deleted_bytes: u64,
    pub kept_files: u64,
    pub kept_bytes: u64,
}

/// The sweep deleted nothing that is needed. Try again later.
#[derive(Debug, thiserror::Error)]
pub enum SweepError {
    #[error("this coordinator is no longer the leader")]
    NotLeader,
    #[error("shard {0} is lost, so every file is kept until `leasehold accept-loss` is run: {1}")]
    LossPending(ShardId, Arc<str>),
    #[error("the control bucket is older than {0}, so every file is kept; run `leasehold verify`")]
    Behind(String),
    #[error(transparent)]
    Unreadable(#[from] Fault),
    #[error(transparent)]
    Store(#[from] BucketError),
}

/// Each answer of `roots` must reflect every record that was saved before it was asked for.
pub async fn sweep<F: Future<Output = Option<Roots>>>(
    env: &Env,
    buckets: &Buckets,
    mut roots: impl FnMut() -> F,
) -> Result<Swept, SweepError> {
    let files = Files::new(env.clone(), buckets.clone());
    let known = roots().await.ok_or(SweepError::NotLeader)?;
    let urls = known.buckets.iter().chain(known.incarnations.iter().map(|(_, url)| url));
    let mut listings = Vec::new();
    for url in BTreeSet::from_iter(
        urls.chain([buckets.control().url()]).filter(|url| !known.unsurveyed.contains(url)),
    ) {
        let bucket = buckets.open(url).map_err(Fault::from)?;
        // A listing only finds garbage, so a log bucket that is down or was retired need not stop the rest.
        match bucket.list(STATE_PREFIX).await {
            Err(cause) if url != buckets.control().url() => {
                tracing::warn!(%url, %cause, "a log bucket can't be listed, so it is not swept");
            }
            listing => listings.push((listing?, bucket)),
        }
    }

    for (listing, bucket) in &listings {
        traces::passed_over(listing).next().map_or(Ok(()), |stem| Err(behind(bucket, stem)))?;
    }

    let Roots { incarnations: live, unread_logs, .. } = roots().await.ok_or(SweepError::NotLeader)?;
    let homes = BTreeMap::from_iter(live.iter().cloned());
    let reads = Vec::from_iter(live.into_iter().map(|(incarnation, url)| {
        last_checkpoint(&files, incarnation, url, unread_logs.get(&incarnation).copied())
    }));
    let checkpoints: BTreeMap<_, _> = stream::iter(reads).buffered(READS_IN_FLIGHT).try_collect().await?;
    let (mut needed, mut awaited) = (BTreeSet::new(), BTreeSet::new());
    let name = |id: &FileId| (id.incarnation, id.number);
    for checkpoint in checkpoints.values() {
        require_no_lost_shard(&checkpoint.manifest, |_| true)?;
        needed.extend(checkpoint.manifest.layers.iter().map(|layer| name(&layer.pack.id)));
        needed.extend(checkpoint.pinned.iter().map(name));
        awaited.extend(checkpoint.manifest.losses.iter().filter_map(Loss::log));
    }

    let mut sources = BTreeMap::<EstateId, Vec<ShardId>>::new();
    let map = roots().await.ok_or(SweepError::NotLeader)?;
    let tenures = map.tenures();
    for (owner, Assignment { shard, epoch, source }) in map.shards {
        let held = owner.and_then(|owner| checkpoints.get(&owner)?.manifest.epochs.get(&shard));
        if let Some(source) = source.filter(|_| held != Some(&epoch)) {
            sources.entry(source).or_default().push(shard);
        }
    }
    let reads = Vec::from_iter(sources.into_iter().map(|(id, shards)| files_of_estate(&files, id, shards)));
    let mut estates = stream::iter(reads).buffered(READS_IN_FLIGHT);
    let mut in_transit = Vec::new();
    while let Some((ids, logs)) = estates.try_next().await? {
        needed.extend(ids.iter().map(name));
        in_transit.extend(ids);
        awaited.extend(logs);
    }
    for (listing, bucket) in &listings {
        needed.extend(packs_under_logs(&files, bucket, listing, &awaited).await?.iter().map(name));
    }

    let is_garbage = |(incarnation, number)| {
        !needed.contains(&(incarnation, number))
            && !awaited.contains(&incarnation)
            && checkpoints.get(&incarnation).is_none_or(|live| number < live.next_number)
    };
    let (mut swept, mut doomed) = (Swept::default(), Vec::new());
    for (listing, bucket) in listings {
        let mut elsewhere = checkpoints.iter().filter(|(node, _)| homes[*node] != *bucket.url());
        let listed = BTreeSet::from_iter(listing.iter().filter_map(|file| FileId::parse_key(&file.key)));
        let is_lacked = |id: &FileId| id.bucket.as_ref() == Some(bucket.url()) && !listed.contains(&name(id));
        let has_lost = |(_, Checkpoint { manifest, .. }): (_, &Checkpoint)| {
            !manifest.losses.is_empty() || manifest.layers.iter().any(|layer| is_lacked(&layer.pack.id))
        };
        let may_be_older = bucket.url() != buckets.control().url()
            && (in_transit.iter().any(is_lacked) || elsewhere.any(has_lost));
        let goes =
            |file @ (writer, _)| is_garbage(file) && (!may_be_older || checkpoints.contains_key(&writer));
        let descents = traces::needed_descents(&listing, |node| checkpoints.contains_key(node));
        let (garbage, kept): (Vec<_>, Vec<_>) = (listing.into_iter()).partition(|file| {
            FileId::parse_key(&file.key).is_some_and(goes) && !descents.contains(&file.key)
        });
        let bytes = |files: &[Listed]| files.iter().map(|file| file.size).sum::<u64>();
        swept.kept_files += kept.len() as u64;
        swept.kept_bytes += bytes(&kept);
        swept.deleted_files += garbage.len() as u64;
        swept.deleted_bytes += bytes(&garbage);
        let is_of_another = |file: &&Listed| {
            FileId::parse_key(&file.key).is_some_and(|(it, _)| !checkpoints.contains_key(&it))
        };
        let left = Vec::from_iter(garbage.iter().filter(is_of_another).cloned());
        require_settled(&files, &bucket, &left, &tenures).await?;
        doomed.push((bucket, garbage));
    }
    for (bucket, mut garbage) in doomed {
        // A store that is full takes no put until it has been swept.
        if let Some(version) = map.version
            && let Err(cause) = version.write(env, &bucket).await
        {
            tracing::warn!(url = %bucket.url(), %cause, "a bucket takes no write, so only packs are swept there");
            garbage = traces::leaving_out_traces(garbage);
        }
        delete(&files, &bucket, garbage, &checkpoints).await?;
    }
    metrics::gauge!("leasehold_storage_stored_bytes").set(swept.kept_bytes as f64);
    Ok(swept)
}

fn behind(bucket: &Bucket, stem: &str) -> SweepError {
    SweepError::Behind(format!("{stem} in {}", bucket.url()))
}

async fn require_settled(
    files: &Files,
    bucket: &Bucket,
    left: &[Listed],
    tenures: &BTreeMap<ShardId, Tenure>,
) -> Result<(), SweepError> {
    let (ahead, is_complete) = traces::ahead_of(files, bucket, left, tenures).await?;
    for file in &ahead {
        traces::pass_over(files, bucket, file).await;
    }
    match ahead.first() {
        Some(file) => Err(behind(bucket, &file.stem())),
        None if is_complete => Ok(()),
        None => Err(Fault::Unavailable("a file that was listed is not found".into()).into()),
    }
}

async fn last_checkpoint(
    files: &Files,
    incarnation: Incarnation,
    url: BucketUrl,
    reported: Option<Option<u64>>,
) -> Result<(Incarnation, Checkpoint), Fault> {
    let home = Home::new(files, &files.buckets.open(&url)?, incarnation);
    let mut pointer = match reported {
        Some(number) => Ok(number),
        None => home.recent_pointer().await,
    };
    for _ in 1..POINTER_ATTEMPTS {
        if pointer.is_err() {
            pointer = home.recent_pointer().await;
        }
    }
    // Its own number is not below its `next_number`, so it keeps itself.
    match pointer? {
        Some(number) => Ok((incarnation, files.read_manifest(&home.file(number)).await?)),
        None => Ok((incarnation, Checkpoint::default())),
    }
}

fn require_no_lost_shard(manifest: &Manifest, counts: impl Fn(&ShardId) -> bool) -> Result<(), SweepError> {
    let lost = manifest.losses.iter().find(|loss| loss.object.is_none() && counts(&loss.shard));
    lost.map_or(Ok(()), |loss| Err(SweepError::LossPending(loss.shard, loss.cause.clone())))
}

/// With the logs in which these shards have lost objects.
async fn files_of_estate(
    files: &Files,
    id: EstateId,
    shards: Vec<ShardId>,
) -> Result<(Vec<FileId>, Vec<Incarnation>), SweepError> {
    let estate: Manifest = files.read_manifest(&id.0).await?;
    require_no_lost_shard(&estate, |shard| shards.contains(shard))?;
    let layers =
        estate.layers.iter().filter(|layer| shards.iter().any(|shard| layer.shards.contains(*shard)));
    let logs = estate.losses.iter().filter(|loss| shards.contains(&loss.shard)).filter_map(Loss::log);
    Ok((layers.map(|layer| FileId::clone(&layer.pack.id)).chain([id.0]).collect(), logs.collect()))
}

/// What a replay of these settled nodes' logs needs, should their [lost segments return](super::returned).
async fn packs_under_logs(
    files: &Files,
    bucket: &Bucket,
    listing: &[Listed],
    nodes: &BTreeSet<Incarnation>,
) -> Result<Vec<FileId>, Fault> {
    let mut packs = Vec::new();
    for node in nodes {
        for number in estates_with_losses(listing, *node) {
            let read = files.read_manifest(&Home::new(files, bucket, *node).file(number)).await;
            let estate = read.or_else(|fault| fault.damage().map(|_| Manifest::default()))?;
            packs.extend(estate.layers.iter().map(|layer| FileId::clone(&layer.pack.id)));
        }
    }
    Ok(packs)
}

/// A settled incarnation's log goes before its files do, since only they lead a sweep to it.
async fn delete(
    files: &Files,
    bucket: &Bucket,
    garbage: Vec<Listed>,
    live: &BTreeMap<Incarnation, Checkpoint>,
) -> Result<(), BucketError> {
    let writers =
        BTreeSet::from_iter(garbage.iter().filter_map(|file| Some(FileId::parse_key(&file.key)?.0)));
    for settled in writers.into_iter().filter(|writer| !live.contains_key(writer)).collect::<Vec<_>>() {
        Home::new(files, bucket, settled).log.keep_only_seals().await?;
    }
    bucket.delete(garbage.into_iter().map(|file| file.key).collect()).await
}
