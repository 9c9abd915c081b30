//! What the files in a bucket show of where each shard has been, with no help from the map.
//!
//! An assignment is saved before a node hears of it, so no file can show a later epoch than the map does. If one does,
//! the control bucket has gone back in time. A shard's last epoch always has a trace, since each is kept until the next exists:
//!
//! ```text
//! the owner's note of its assignment ── its checkpoints ── its estate ── the heir's note
//! ```
//!
//! The next may be in another bucket. So a sweep leaves word of its map's version, in place of the traces that it deletes.
//!
//! Epochs compare only within one line of history. Each owner's [`Descent`] says which line its traces are from.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use leasehold_bucket::{
    Bucket, BucketError, BucketUrl, Buckets, Listed, identity::SECRET_CHECK, persist_for, read_named,
};
use leasehold_log::first_answer;
use leasehold_model::{Env, Epoch, Incarnation, ShardId, record::Record};
use serde::{Deserialize, Serialize};

use super::{BACKUP_ESTATE, EstateId, Home};
use crate::{
    Fault,
    format::{
        Assigned, Checkpoint, Decoded, Descent, Epochs, FileId, Framed, Manifest, PART_BYTES, STATE_PREFIX,
        frame,
    },
    packs::{Files, MANIFEST_COPIES},
    times::{BETWEEN_READS, READ_PATIENCE},
};

const READS_IN_FLIGHT: usize = 64;
const TRIES_WHILE_STORE_ANSWERS: u32 = 20;
/// Lies beside a trace that was found only after the cluster had gone on from the older state. Both may have confirmed
/// writes by then, so it is neither followed nor swept.
const PASSED_OVER: &str = "passed-over";

/// How far an owner had come with a shard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// It was to adopt it from this source.
    Assigned(Option<EstateId>),
    Held,
    /// The file is the estate in which it left it.
    Left,
}

/// One file's word on one shard. Later ones sort after earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Trace {
    pub epoch: Epoch,
    pub stage: Stage,
    pub(super) file: Arc<FileId>,
}

/// What the map says of a shard.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tenure {
    pub owner: Option<Incarnation>,
    pub epoch: Epoch,
    /// It is recalled or its owner is expired, so there may be an estate that the leader has yet to hear of.
    pub is_ending: bool,
}

impl Trace {
    pub fn owner(&self) -> Incarnation {
        self.file.incarnation
    }

    /// Where the shard's state is unless the owner's log has it. A checkpoint is no estate, so a shard that
    /// was held and has since gone somewhere unknown is barred.
    pub fn source(&self) -> Option<EstateId> {
        match &self.stage {
            Stage::Assigned(source) => source.clone(),
            Stage::Held | Stage::Left => Some(EstateId(FileId::clone(&self.file))),
        }
    }

    pub fn bucket(&self) -> Option<BucketUrl> {
        self.file.bucket.clone()
    }

    /// Whether only a later map than this one can have led to the file.
    pub fn is_ahead_of(&self, tenure: Tenure) -> bool {
        let contradicts = |owner| owner != self.owner() || (self.stage == Stage::Left && !tenure.is_ending);
        self.epoch > tenure.epoch || (self.epoch == tenure.epoch && tenure.owner.is_some_and(contradicts))
    }

    pub async fn pass_over(&self, env: &Env, buckets: &Buckets) -> Result<(), Fault> {
        let bucket = buckets.named(self.file.bucket.as_ref())?;
        pass_over(&Files::new(env.clone(), buckets.clone()), &bucket, &self.file).await;
        Ok(())
    }
}

/// The latest trace of each shard.
#[derive(Clone, Debug, Default)]
pub struct Traces(pub BTreeMap<ShardId, Trace>);

impl Traces {
    pub fn note(&mut self, shard: ShardId, trace: Trace) {
        if self.0.get(&shard).is_none_or(|latest| *latest < trace) {
            self.0.insert(shard, trace);
        }
    }

    /// Reads every checkpoint, estate and note in a bucket, and no log or pack. Owners of different descent are kept apart,
    /// so that one line's epochs don't hide another's. The only error is an outage.
    pub async fn survey(
        env: &Env,
        buckets: &Buckets,
        bucket: &Bucket,
    ) -> Result<(Vec<Self>, Descents), Fault> {
        let files = Files::new(env.clone(), buckets.clone());
        let listing = list(&files, bucket).await?;
        let descents = read_descents(env, bucket, &listing).await?;
        let (mut lines, mut found) = (BTreeMap::<_, Self>::new(), read_all(&files, bucket, &listing));
        while let Some(traces) = found.try_next().await? {
            for (shard, trace) in traces.into_iter().flatten() {
                let line = descents.get(&trace.owner()).map(Descent::last);
                lines.entry(line).or_default().note(shard, trace);
            }
        }
        Ok((lines.into_values().collect(), descents))
    }

    pub(super) async fn matching(
        files: &Files,
        bucket: &Bucket,
        counts: impl Fn(ShardId, &Trace) -> bool,
    ) -> Result<Self, Fault> {
        let (mut latest, listing) = (Self::default(), list(files, bucket).await?);
        let mut found = read_all(files, bucket, &listing);
        while let Some(traces) = found.try_next().await? {
            let traces = traces.into_iter().flatten().filter(|(shard, trace)| counts(*shard, trace));
            traces.for_each(|(shard, trace)| latest.note(shard, trace));
        }
        Ok(latest)
    }
}

/// An owner that has none adopted its shards before the cluster was in format 5.
pub type Descents = BTreeMap<Incarnation, Descent>;

/// The key of each incarnation's latest descent.
fn descent_keys(listing: &[Listed]) -> BTreeMap<Incarnation, &str> {
    let keys = listing.iter().map(|file| file.key.as_str()).filter(|key| key.ends_with(Descent::PART));
    let in_order = BTreeMap::from_iter(keys.filter_map(|key| Some((FileId::parse_key(key)?, key))));
    in_order.into_iter().map(|((owner, _), key)| (owner, key)).collect()
}

/// The descents that a sweep must keep. One outlasts its owner's other files by a sweep, which may be cut short.
pub(super) fn needed_descents(
    listing: &[Listed],
    is_live: impl Fn(&Incarnation) -> bool,
) -> BTreeSet<String> {
    let others = listing.iter().filter(|file| !file.key.ends_with(Descent::PART));
    let writers = BTreeSet::from_iter(others.filter_map(|file| Some(FileId::parse_key(&file.key)?.0)));
    let keys = descent_keys(listing).into_iter();
    keys.filter(|(owner, _)| is_live(owner) || writers.contains(owner)).map(|(_, key)| key.into()).collect()
}

/// One that can't be read excludes no term. A note may have a later one, whose own file was never saved.
async fn read_descents(env: &Env, bucket: &Bucket, listing: &[Listed]) -> Result<Descents, Fault> {
    let notes = listing.iter().map(|file| file.key.as_str()).filter(|key| key.ends_with(Assigned::PART));
    let keys = notes.chain(descent_keys(listing).into_values());
    let in_order = BTreeSet::from_iter(keys.filter_map(|key| Some((FileId::parse_key(key)?, key))));
    let reads = in_order.into_iter().map(|((owner, _), key)| {
        let unknown = key.ends_with(Descent::PART).then(|| Descent::since(u64::MAX));
        let reading = read(env.clone(), bucket.clone(), vec![key.into()], descent_in);
        reading.map_ok(move |found| found.flatten().unwrap_or(unknown).map(|descent| (owner, descent)))
    });
    let found: Vec<_> = stream::iter(Vec::from_iter(reads)).buffered(READS_IN_FLIGHT).try_collect().await?;
    let mut descents = Descents::new();
    descents.extend(found.into_iter().flatten());
    Ok(descents)
}

fn descent_in(file: &[u8]) -> Decoded<Option<Descent>> {
    let rest = if file.starts_with(&Assigned::MAGIC) { split_note(file)?.1 } else { file };
    (!rest.is_empty() || file.is_empty()).then(|| Descent::from_frame(rest)).transpose()
}

/// The note's frame, and that of any descent.
fn split_note(file: &[u8]) -> Decoded<(&[u8], &[u8])> {
    Ok(file.split_at(frame::length(file)?.min(file.len())))
}

/// The version of the map by which a bucket was last swept.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SweptBy(pub u64);

impl Record for SweptBy {
    const MAGIC: [u8; 4] = *b"LHsw";
}

impl SweptBy {
    const KEY: &str = "sweeps/last";
    /// It is later than any leader's map, so the next to doubt its own waits for every log bucket.
    pub const A_LATER_MAP: Self = Self(u64::MAX);

    /// Release 0.4.0 wrote none, and one that is damaged says nothing.
    pub async fn read(env: &Env, bucket: &Bucket) -> Self {
        let file = persist_for(env, READ_PATIENCE, || first_answer(env, 0, || bucket.get(Self::KEY))).await;
        Self::decode(&file.unwrap_or_default()).unwrap_or_default()
    }

    pub async fn write(self, env: &Env, bucket: &Bucket) -> Result<(), BucketError> {
        bucket.put_hedged(env, Self::KEY, &self.encode()).await
    }
}

pub(super) async fn list(files: &Files, bucket: &Bucket) -> Result<Vec<Listed>, Fault> {
    let listing = first_answer(&files.env, 0, || bucket.list(STATE_PREFIX)).await;
    listing.map_err(|cause| Fault::Unavailable(format!("can't list {}: {cause}", bucket.url())))
}

pub(super) async fn pass_over(files: &Files, bucket: &Bucket, file: &FileId) {
    files.write(bucket, file.key(PASSED_OVER), Bytes::from_static(b"\n")).await;
}

/// A pack has a second part only if its first is full.
pub(super) fn leaving_out_traces(mut files: Vec<Listed>) -> Vec<Listed> {
    let stems = |is: fn(&Listed) -> bool| {
        BTreeSet::from_iter(files.iter().filter(|it| is(it)).map(|it| FileId::parse_key(&it.key)))
    };
    let paired = stems(|file| file.key.ends_with(".1") || file.key.ends_with(Assigned::PART));
    let traces = &paired - &stems(|file| file.size == PART_BYTES);
    files.retain(|file| !traces.contains(&FileId::parse_key(&file.key)));
    files
}

/// The stems of the files that were passed over.
pub(super) fn passed_over(listing: &[Listed]) -> impl Iterator<Item = &str> {
    listing.iter().filter_map(|file| file.key.strip_suffix(PASSED_OVER)?.strip_suffix('.'))
}

/// The listed files that show a later map than `tenures`, and whether all were found.
pub(super) async fn ahead_of(
    files: &Files,
    bucket: &Bucket,
    listing: &[Listed],
    tenures: &BTreeMap<ShardId, Tenure>,
) -> Result<(Vec<FileId>, bool), Fault> {
    let (mut found, mut ahead, mut is_complete) = (read_all(files, bucket, listing), Vec::new(), true);
    while let Some(traces) = found.try_next().await? {
        is_complete &= traces.is_some();
        let tenure = |shard| tenures.get(&shard).copied().unwrap_or_default();
        let first = traces.into_iter().flatten().find(|(shard, trace)| trace.is_ahead_of(tenure(*shard)));
        ahead.extend(first.map(|(_, trace)| FileId::clone(&trace.file)));
    }
    Ok((ahead, is_complete))
}

/// A file's traces, or `None` if it was not found.
type Found = Option<Vec<(ShardId, Trace)>>;

fn read_all(
    files: &Files,
    bucket: &Bucket,
    listing: &[Listed],
) -> impl Stream<Item = Result<Found, Fault>> + Send + Unpin + use<> {
    let sizes = BTreeMap::from_iter(listing.iter().map(|file| (file.key.as_str(), file.size)));
    let size = |key: String| sizes.get(key.as_str()).copied();
    let reads = listing.iter().filter_map(|Listed { key, .. }| {
        let (incarnation, number) = FileId::parse_key(key)?;
        let id = Home::new(files, bucket, incarnation).file(number);
        // A pack has a second part only if its first is full.
        let copies = if *key == id.key(1) && size(id.key(0)) != Some(PART_BYTES) {
            Vec::from_iter((0..MANIFEST_COPIES).map(|copy| id.key(copy)))
        } else {
            vec![Some(key.clone()).filter(|key| *key == id.key(Assigned::PART))?]
        };
        // A restored cluster counts its epochs anew.
        let is_restored = id.bucket.is_none() && number == BACKUP_ESTATE;
        (!is_restored && size(id.key(PASSED_OVER)).is_none())
            .then(|| read_traces(files.env.clone(), bucket.clone(), id, copies))
    });
    stream::iter(Vec::from_iter(reads)).buffered(READS_IN_FLIGHT)
}

async fn read_traces(env: Env, bucket: Bucket, id: FileId, copies: Vec<String>) -> Result<Found, Fault> {
    let file = Arc::new(id);
    let traces = |(stage, epochs): (Stage, Epochs)| {
        let trace = |epoch| Trace { epoch, stage: stage.clone(), file: file.clone() };
        epochs.into_iter().map(|(shard, epoch)| (shard, trace(epoch))).collect()
    };
    Ok(read(env, bucket, copies, decode).await?.map(|sound| sound.map(traces).unwrap_or_default()))
}

/// `None` if no copy was found, and `Some(None)` if none is sound.
type Read<T> = Option<Option<T>>;

/// MinIO answers for a rotten file as for an outage. One that keeps failing while the store answers counts as damaged.
async fn read<T>(
    env: Env,
    bucket: Bucket,
    copies: Vec<String>,
    decode: fn(&[u8]) -> Decoded<T>,
) -> Result<Read<T>, Fault> {
    let mut throttling = None;
    for _ in 0..TRIES_WHILE_STORE_ANSWERS {
        match read_once(&env, &bucket, &copies, decode).await? {
            Ok(found) => return Ok(found),
            Err(cause) => throttling = throttling.or(Some(cause).filter(BucketError::is_throttling)),
        }
        let probe = || first_answer(&env, 0, || bucket.get(SECRET_CHECK));
        if let Err(outage @ BucketError::Unavailable(_)) = persist_for(&env, READ_PATIENCE, probe).await {
            return Err(Fault::Unavailable(format!("{}: {outage}", copies[0])));
        }
        env.sleep(BETWEEN_READS).await;
    }
    if let Some(cause) = throttling {
        return Err(Fault::Unavailable(format!("{}: {cause}", copies[0])));
    }
    tracing::warn!(file = copies[0], "the store answers, but not for this file; going on without it");
    Ok(Some(None))
}

/// The outer error is a newer format.
async fn read_once<T>(
    env: &Env,
    bucket: &Bucket,
    copies: &[String],
    decode: fn(&[u8]) -> Decoded<T>,
) -> Result<Result<Read<T>, BucketError>, Fault> {
    let (mut found, mut failure) = (None, None);
    for key in copies {
        match read_named(env, 0, || bucket.get(key)).await.map(|frame| decode(&frame)) {
            Ok(Ok(sound)) => return Ok(Ok(Some(Some(sound)))),
            Ok(Err(cause)) => found = Fault::undecodable(key, cause).damage().map(|_| Some(None))?,
            Err(BucketError::NotFound) => {}
            Err(cause) => failure = Some(cause),
        }
    }
    Ok(failure.map_or(Ok(found), Err))
}

fn decode(frame: &[u8]) -> Decoded<(Stage, Epochs)> {
    if frame.starts_with(&Assigned::MAGIC) {
        Assigned::from_frame(split_note(frame)?.0)
            .map(|note| (Stage::Assigned(note.source.map(EstateId)), note.epochs))
    } else if frame.starts_with(&Checkpoint::MAGIC) {
        Checkpoint::from_frame(frame).map(|checkpoint| (Stage::Held, checkpoint.manifest.epochs))
    } else {
        Manifest::from_frame(frame).map(|estate| (Stage::Left, estate.epochs))
    }
}
