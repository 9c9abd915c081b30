//! Follows saved records to everything that a cluster needs, checks it, and for a backup copies it.
//!
//! The catalog that counts is the one read last. One from before the objects could name a namespace
//! whose objects have since been deleted, and a restore would serve that as empty.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    fmt,
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::OptionFuture, stream};
use leasehold_bucket::{Bucket, BucketUrl, Store};
use leasehold_model::{Env, Format, Kind, NamespaceId, ObjectKey, ShardId, catalog::Catalog};
use leasehold_peer::Secret;
use leasehold_services::{BodyFile, Layout, StoredPartition};
use leasehold_storage::{Checked, EstateId, Fault, Finding, ObjectInfo, Portion, Unreachable};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    FILES_AT_ONCE, Source,
    backup_files::BackupFiles,
    source::{damaged, read_file, require_current},
};

#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub objects: u64,
    pub object_bytes: u64,
    /// How many files of code, assets, KV values and R2 bodies.
    pub files: u64,
    pub shards: usize,
    pub total_shards: usize,
    pub copied_bytes: u64,
    /// Of the packs that a backup may share with the one before.
    pub reread_bytes: u64,
}

/// A tally that its caller can read while the work goes on.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Tally>>);

impl Progress {
    pub fn tally(&self) -> Tally {
        *self.0.lock()
    }

    pub(crate) fn update(&self, change: impl FnOnce(&mut Tally)) {
        change(&mut self.0.lock());
    }
}

/// Something that is missing or damaged, with whom it harms.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Problem(pub(crate) String);

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

pub(crate) struct Walk<'a> {
    pub source: &'a Source,
    pub secret: Option<&'a Secret>,
    target: Option<&'a Arc<BackupFiles>>,
    progress: &'a Progress,
    /// Bounds the files in memory, and keeps each request short on a slow link.
    turns: Semaphore,
    /// The files that were found sound, so that a second look costs only what has changed.
    sound: Mutex<HashSet<String>>,
    unreachable: Unreachable,
    /// The buckets of the packs and bodies that it has met.
    pub led_to: Mutex<BTreeSet<BucketUrl>>,
    /// Those that it has met objects of.
    namespaces: Mutex<BTreeSet<(Kind, NamespaceId)>>,
    /// Each shard's objects and their bytes, as last seen.
    counts: Mutex<BTreeMap<ShardId, (u64, u64)>>,
    /// Where each shard's state is in the target.
    pub sources: Mutex<BTreeMap<ShardId, EstateId>>,
    /// Objects that lie wholly in these packs are not rebuilt.
    pub checked: Checked,
    /// What would be problems, if it were known that release 0.4.0 had not deleted their namespaces.
    pub doubts: Mutex<Vec<String>>,
}

pub struct Verified {
    pub problems: Vec<Problem>,
    /// The log buckets that have no node, each with whether it is still needed. With any problem, all may be.
    pub retired: Vec<(BucketUrl, bool)>,
    /// The namespaces that have data, and are neither in the catalog nor deleted.
    pub strays: BTreeSet<NamespaceId>,
}

/// Checks everything. Without the secret, a cluster's code is only checked to be there.
pub async fn verify(
    mut source: Source,
    secret: Option<&Secret>,
    progress: &Progress,
) -> anyhow::Result<Verified> {
    source.archive = source.archive.checking_copies();
    let secret = OptionFuture::from(secret.map(|it| source.unlock(it))).await.transpose()?;
    let walk = Walk::new(&source, secret.as_ref(), None, progress);
    let mut problems = walk.run().await?;
    if let Some(backup_files) = &source.backup_files {
        // A restore needs whole files, even the bytes that no object uses.
        let keys = Vec::from_iter(backup_files.files.lock().keys().cloned());
        let reads =
            stream::iter(&keys).map(async |key| backup_files.read(key).await.map(|(_, problem)| problem));
        problems.extend(reads.buffered(FILES_AT_ONCE).try_collect::<Vec<_>>().await?.into_iter().flatten());
    }
    let retired =
        if problems.is_empty() { source.retired(&walk.led_to.into_inner()).await } else { Vec::new() };
    let with_bodies = source.namespaces_with_bodies().await;
    source.refresh_catalog().await?;
    let catalog = source.catalog();
    let lacked = walk.namespaces.into_inner().into_iter().filter(|(kind, id)| catalog.lacks(*kind, *id));
    let with_bodies = with_bodies.into_iter().filter(|id| catalog.namespace(*id).is_none());
    let strays = lacked.map(|(_, id)| id).chain(with_bodies).filter(|id| !catalog.is_deleted(*id)).collect();
    Ok(Verified { problems, retired, strays })
}

fn is_known(kind: Kind) -> bool {
    kind == Kind::Durable || Layout::of(kind).is_some()
}

/// The names of those who may have objects in these shards.
fn tenants_in<'a>(catalog: &'a Catalog, shards: &[ShardId]) -> Vec<&'a str> {
    let groups = BTreeSet::from_iter(shards.iter().map(|shard| shard.group()));
    let hit =
        catalog.tenants().filter(|it| catalog.groups_of(it.id).iter().any(|group| groups.contains(group)));
    hit.map(|tenant| tenant.name.as_str()).collect()
}

impl<'a> Walk<'a> {
    pub fn new(
        source: &'a Source,
        secret: Option<&'a Secret>,
        target: Option<&'a Arc<BackupFiles>>,
        progress: &'a Progress,
    ) -> Self {
        let (sound, unreachable, counts, sources, checked) = Default::default();
        Self {
            source,
            secret,
            target,
            progress,
            turns: Semaphore::new(FILES_AT_ONCE),
            sound,
            unreachable,
            led_to: Mutex::default(),
            namespaces: Mutex::default(),
            counts,
            sources,
            checked,
            doubts: Mutex::default(),
        }
    }

    pub async fn run(&self) -> anyhow::Result<Vec<Problem>> {
        let (later, findings) = futures::join!(self.source.archive.later_files(), self.objects(|_| true));
        let mut findings = [findings?.0, later?].concat();
        // Shards that have moved would pass for whole in a backup.
        if self.target.is_some() {
            require_current(&findings)?;
        }
        let mut problems = self.code().await?;
        let catalog = self.source.catalog();
        // A deleted object is erased pack by pack, so meanwhile it may look damaged. 0.4.0 lists no deletions.
        let is_of = |test: fn(&Catalog, Kind, NamespaceId) -> bool, finding: &Finding| matches!(finding, Finding::Object(it) if test(&catalog, it.object.kind, it.object.namespace));
        findings.retain(|finding| !is_of(Catalog::has_deleted, finding));
        if self.source.newest.lock().format < Some(Format::V0_5) {
            let doubts = findings.extract_if(.., |finding| is_of(Catalog::lacks, finding));
            self.doubts.lock().extend(doubts.map(|finding| finding.to_string()));
        }
        // Every object has been rebuilt without these parts. Their pack may never be rewritten.
        if findings.iter().all(|finding| matches!(finding, Finding::Part(_))) {
            findings.clear();
        }
        problems.extend(findings.iter().map(|finding| {
            if let Finding::LeftOut(shards, _) = finding {
                return Problem(format!("{finding} (tenants {})", tenants_in(&catalog, shards).join(", ")));
            }
            let namespace = match finding {
                Finding::Object(damage) => catalog.namespace(damage.object.namespace),
                _ => None,
            };
            Problem(match namespace.and_then(|it| Some((catalog.tenant(it.tenant)?, it))) {
                Some((tenant, namespace)) => {
                    format!("{finding} (tenant {}, {:?})", tenant.name, namespace.name)
                }
                None if matches!(finding, Finding::Object(it) if it.object.kind.is_listed()) => {
                    format!("{finding} (it belongs to no tenant; see `leasehold erase`)")
                }
                None => finding.to_string(),
            })
        }));
        // Many shards may report one file.
        let mut seen = BTreeSet::new();
        problems.retain(|problem| seen.insert(problem.clone()));
        Ok(problems)
    }

    /// Also gives the shards in which any reading found a problem.
    pub async fn objects(
        &self,
        wanted: impl Fn(ShardId) -> bool,
    ) -> anyhow::Result<(Vec<Finding>, BTreeSet<ShardId>)> {
        let (scratch, hit) = (tempfile::tempdir()?, Mutex::new(BTreeSet::new()));
        let stem = |key: &ObjectKey| {
            Layout::is_table(key.kind).then(|| scratch.path().join(format!("{}-{}", key.namespace, key.id)))
        };
        self.progress.update(|tally| tally.total_shards = self.source.archive.shard_count());
        let visit = async |mut portion: Portion| {
            self.led_to.lock().extend(portion.log_buckets());
            if let Some(backup_files) = self.target {
                let estate;
                (estate, portion) =
                    portion.copy_to(&backup_files.bucket(), |key| backup_files.has(key)).await?;
                self.sources
                    .lock()
                    .extend(estate.shards.iter().map(|(shard, _)| (*shard, estate.id.clone())));
            }
            // Only a table's partitions say which bodies it needs.
            let portion =
                portion.passing_over(&self.checked, |kind| is_known(kind) && !Layout::is_table(kind));
            portion.shards().for_each(|shard| self.count(shard, |_| (0, 0)));
            let problems =
                portion.rebuild(|_| true, stem, async |object, paths| self.object(object, paths).await);
            let problems = problems.await;
            hit.lock().extend(problems.iter().flatten().map(|(shard, _)| *shard));
            let done = portion.shards().count();
            self.progress.update(|tally| tally.shards = tally.total_shards.min(tally.shards + done));
            problems
        };
        let findings = self.source.archive.read_confirmed(wanted, visit).await?;
        Ok((findings, hit.into_inner()))
    }

    fn count(&self, shard: ShardId, change: impl FnOnce((u64, u64)) -> (u64, u64)) {
        let mut counts = self.counts.lock();
        let count = counts.entry(shard).or_default();
        let old = std::mem::replace(count, change(*count));
        self.progress.update(|tally| {
            tally.objects = tally.objects + count.0 - old.0;
            tally.object_bytes = tally.object_bytes + count.1 - old.1;
        });
    }

    /// `paths` has the database of a table's partition.
    async fn object(&self, object: ObjectInfo, paths: Vec<PathBuf>) -> Result<(), Fault> {
        let ObjectKey { kind, namespace, .. } = object.key;
        if !is_known(kind) {
            // It may have files, which would be left out.
            let why = format!("{} belongs to a service of a newer release; use that one", object.key);
            return Err(Fault::Unavailable(why));
        }
        self.namespaces.lock().insert((kind, namespace));
        for path in paths {
            let bodies = StoredPartition::open(&path, namespace).and_then(|partition| partition.body_files());
            drop(std::fs::remove_file(path));
            let bodies = bodies.map_err(|error| damaged("its keys", error))?;
            if self.source.catalog().is_deleted(namespace) {
                continue;
            }
            let checks = stream::iter(&bodies).map(|body| self.body(body));
            // Every file is tried, so that one bad body doesn't keep the others out of a backup.
            let outcomes =
                checks.buffered(FILES_AT_ONCE).map(|outcome| outcome.err().map(Fault::damage).transpose());
            let causes = outcomes.try_collect::<Vec<_>>().await?;
            if let Some(first) = causes.iter().flatten().next() {
                let hit = Vec::from_iter(bodies.iter().zip(&causes).filter(|(_, cause)| cause.is_some()));
                let keys = BTreeSet::from_iter(hit.iter().filter_map(|(body, _)| body.part_of.as_ref()));
                let more =
                    if hit.len() > 1 { format!(", and {} more files", hit.len() - 1) } else { String::new() };
                return Err(Fault::Damaged(
                    format!("{first}{more}, of the keys {:?}", Vec::from_iter(keys)).into(),
                ));
            }
        }
        self.count(object.shard, |(objects, bytes)| (objects + 1, bytes + object.size));
        Ok(())
    }

    async fn body(&self, body: &BodyFile) -> Result<(), Fault> {
        let bucket = self.source.bucket_of(body);
        self.led_to.lock().insert(bucket.url().clone());
        self.file(&bucket, &body.key, |content| body.decode(content.clone()).is_some()).await
    }

    /// Checks a file, unless an earlier look or an earlier backup has.
    pub async fn file(
        &self,
        bucket: &Bucket,
        key: &str,
        is_sound: impl FnOnce(&Bytes) -> bool,
    ) -> Result<(), Fault> {
        if self.sound.lock().contains(key) || self.target.is_some_and(|backup_files| backup_files.has(key)) {
            self.note_sound(key);
            return Ok(());
        }
        self.read(bucket, key, |content| is_sound(content).then_some(()).ok_or("it is damaged")).await
    }

    /// Decodes a file, and copies it if it is sound.
    pub async fn read<T, E: fmt::Display>(
        &self,
        bucket: &Bucket,
        key: &str,
        decode: impl FnOnce(&Bytes) -> Result<T, E>,
    ) -> Result<T, Fault> {
        let _turn = self.turns.acquire().await;
        // A backup does without a log bucket that is down.
        if self.target.is_some()
            && bucket.url() != self.source.control.url()
            && let Some(cause) = self.unreachable.cause(&Env::system(), bucket).await
        {
            return Err(damaged(key, cause));
        }
        let content = read_file(bucket, key).await?;
        let value = decode(&content).map_err(|cause| damaged(key, cause))?;
        if let Some(backup_files) = self.target.filter(|backup_files| !backup_files.has(key)) {
            backup_files.put(key, content).await.map_err(|error| Fault::Unavailable(error.to_string()))?;
        }
        self.note_sound(key);
        Ok(value)
    }

    fn note_sound(&self, key: &str) {
        if self.sound.lock().insert(key.to_owned()) {
            self.progress.update(|tally| tally.files += 1);
        }
    }
}
