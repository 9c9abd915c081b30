//! A cluster's buckets or one of its backups, opened for reading.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::Context;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::join_all, stream};
use leasehold_bucket::{
    Bucket, BucketError, BucketTag, BucketUrl, Buckets,
    identity::{Keyring, enter},
};
use leasehold_coordinator::{Saved, Seed, Unread, read_saved};
use leasehold_model::{
    Env, Epoch, Format, GroupId, Jurisdiction, Kind, NamespaceId, ObjectId, ObjectKey, ShardId,
    catalog::Catalog,
};
use leasehold_peer::Secret;
use leasehold_services::{BodyFile, Layout, StoredKey, partition_ids};
use leasehold_storage::{
    Archive, Assignment, Fault, Finding, ObjectInfo, Portion, Problems, Roots, unless_down,
};
use parking_lot::Mutex;

use crate::{Backup, Repository, SECRET_CHECK, backup_files::BackupFiles, patiently};

pub struct Source {
    pub(crate) archive: Archive,
    pub(crate) control: Bucket,
    pub(crate) buckets: Buckets,
    pub(crate) newest: Arc<Mutex<Newest>>,
    /// Only if this is a backup.
    pub(crate) backup_files: Option<Arc<BackupFiles>>,
}

/// The objects of one namespace, or one of them.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub namespace: NamespaceId,
    pub kind: Kind,
    /// Its tenant's.
    pub group: GroupId,
    pub only: Option<ObjectId>,
}

impl Wanted {
    fn has_shard(&self, shard: ShardId) -> bool {
        let is_here =
            |id| shard == ObjectKey { kind: self.kind, namespace: self.namespace, id }.shard(self.group);
        match self.only {
            Some(id) => is_here(id),
            None if Layout::is_table(self.kind) => partition_ids().any(is_here),
            None => {
                shard.group() == self.group
                    || Jurisdiction::ALL.map(Jurisdiction::group).contains(&shard.group())
            }
        }
    }

    fn has(&self, key: &ObjectKey) -> bool {
        (key.namespace, key.kind) == (self.namespace, self.kind)
            && self.only.is_none_or(|only| only == key.id)
    }
}

/// The catalog and groups, from the read that began last. Reads overlap, and may end in any order.
#[derive(Default)]
pub(crate) struct Newest {
    pub seed: Seed,
    pub format: Option<Format>,
    pub log_buckets: Vec<BucketUrl>,
    /// Those of them that no node uses.
    pub retired: Vec<BucketUrl>,
    began: Option<Instant>,
}

impl Newest {
    fn new(Saved { catalog, homes, roots, format }: &Saved, began: Option<Instant>) -> Self {
        let seed = Seed { catalog: catalog.clone(), homes: homes.clone(), ..Seed::default() };
        let mut retired = roots.buckets.clone();
        retired.retain(|url| roots.incarnations.iter().all(|(_, used)| used != url));
        Self { seed, log_buckets: roots.buckets.clone(), retired, began, format: Some(*format) }
    }
}

/// Reads the cluster's state again, and keeps its catalog.
async fn reread(control: Bucket, newest: Arc<Mutex<Newest>>) -> Result<Roots, Fault> {
    let began = Some(Instant::now());
    match read_saved(&Env::system(), &control).await {
        Ok(Some(saved)) => {
            let mut newest = newest.lock();
            if newest.began <= began {
                *newest = Newest::new(&saved, began);
            }
            Ok(saved.roots)
        }
        Ok(None) => Err(Fault::Damaged("the cluster's state is gone".into())),
        Err(changing @ Unread::Changing) => Err(Fault::Unavailable(changing.to_string())),
        Err(damage) => Err(Fault::Damaged(damage.to_string().into())),
    }
}

pub(crate) async fn read_file(bucket: &Bucket, key: &str) -> Result<Bytes, Fault> {
    patiently(|| bucket.get(key)).await.map_err(|error| match error {
        BucketError::Unavailable(_) => Fault::Unavailable(format!("{key}: {error}")),
        _ => damaged(key, error),
    })
}

pub(crate) fn damaged(key: &str, cause: impl std::fmt::Display) -> Fault {
    Fault::Damaged(format!("{key}: {cause}").into())
}

pub(crate) fn require_current(findings: &[Finding]) -> anyhow::Result<()> {
    let later = findings.iter().find(|finding| matches!(finding, Finding::Later(_)));
    later.map_or(Ok(()), |finding| Err(anyhow::anyhow!("{finding}")))
}

impl Source {
    /// The cluster may be running. While its processes take a bucket for an old copy, so does this.
    pub async fn cluster(control: Bucket) -> anyhow::Result<Self> {
        let (env, url) = (Env::system(), control.url());
        // Reads wait out an outage, which is no way to report a mistyped bucket.
        control.list("probes/").await.with_context(|| format!("cannot read {url}"))?;
        let is_repository = Repository::open(control.clone()).await.is_ok();
        anyhow::ensure!(!is_repository, "{url} holds backups, and is not a cluster's bucket");
        let control = match patiently(|| enter(&env, &control)).await {
            Err(BucketError::NotFound) => control.clone(),
            entered => entered.with_context(|| format!("cannot read {url}"))?,
        };
        let read = async || {
            let saved = unless_down(&env, &control, read_saved(&env, &control)).await??;
            saved.with_context(|| format!("no cluster has used {url}"))
        };
        let (buckets, log_buckets) = (Buckets::new(control.clone()), read().await?.roots.buckets);
        buckets.become_reader();
        // A log bucket that fails now is watched when it is first needed.
        let logs = join_all(log_buckets.iter().map(async |url| buckets.open(url).ok()?.trusted().await.ok()));
        let (trusted, _) = futures::join!(patiently(|| control.trusted()), logs);
        trusted.with_context(|| format!("cannot read {url}"))?;
        let saved = read().await?;
        let newest = Arc::new(Mutex::new(Newest::new(&saved, None)));
        let latest = {
            let (control, newest) = (control.clone(), newest.clone());
            move || reread(control.clone(), newest.clone())
        };
        let archive = Archive::new(env, buckets.clone(), saved.roots).following(latest);
        Ok(Self { archive, control, buckets, newest, backup_files: None })
    }

    pub fn backup(repository: &Repository, Backup { seed, files, format, .. }: Backup) -> Self {
        let backup_files = BackupFiles::to_read(repository, files);
        let shards = seed.sources.iter().flat_map(|(span, source)| {
            let vacant = |shard| Assignment { shard, epoch: Epoch::default(), source: Some(source.clone()) };
            span.shards().map(move |shard| (None, vacant(shard)))
        });
        let roots = Roots { shards: shards.collect(), ..Roots::default() };
        let archive = Archive::new(Env::system(), Buckets::new(backup_files.bucket()), roots);
        Self {
            archive,
            control: backup_files.bucket(),
            buckets: Buckets::new(backup_files.bucket()),
            newest: Arc::new(Mutex::new(Newest { seed, format, ..Newest::default() })),
            backup_files: Some(backup_files),
        }
    }

    /// Refuses a control bucket that is older than the nodes' files.
    pub async fn require_current(&self) -> anyhow::Result<()> {
        require_current(&self.archive.later_files().await?)
    }

    pub(crate) async fn keyring(&self, identity: &Bytes) -> anyhow::Result<Keyring> {
        let env = Env::system();
        patiently(|| Keyring::read(&env, &self.control, identity.clone())).await.context(Keyring::FOLDER)
    }

    /// With no keyring the secret is taken as it is, so that a damaged `identity` hides no other damage.
    pub(crate) async fn unlock(&self, secret: &Secret) -> anyhow::Result<Secret> {
        let keyring = self.keyring(&read_file(&self.control, SECRET_CHECK).await.unwrap_or_default()).await?;
        Ok(if keyring.files().is_empty() { secret.clone() } else { keyring.unlock(secret)? })
    }

    pub fn catalog(&self) -> Catalog {
        self.newest.lock().seed.catalog.clone()
    }

    pub(crate) async fn refresh_catalog(&self) -> Result<(), Fault> {
        if self.backup_files.is_none() {
            let reading = reread(self.control.clone(), self.newest.clone());
            unless_down(&Env::system(), &self.control, reading).await??;
        }
        Ok(())
    }

    /// Writes each wanted object as `folder/<id><suffix>`, verified, and then calls `each`. An object
    /// for which that reports damage is read again, in case the cluster has replaced what it needs.
    pub async fn write_objects(
        &self,
        wanted: Wanted,
        folder: &Path,
        each: impl AsyncFn(&ObjectInfo, &[PathBuf]) -> Result<(), Fault>,
    ) -> Result<(BTreeMap<ObjectId, (ObjectInfo, Vec<PathBuf>)>, Vec<Finding>), Fault> {
        let written = Mutex::new(BTreeMap::new());
        let is_due = |key: &ObjectKey| wanted.has(key) && !written.lock().contains_key(&key.id);
        let note = async |object: ObjectInfo, paths: Vec<PathBuf>| {
            // All that it has is the list of its WebSockets.
            if paths.is_empty() && object.alarm_ms.is_none() {
                return Ok(());
            }
            let outcome = each(&object, &paths).await;
            outcome.inspect_err(|_| paths.iter().for_each(|path| drop(std::fs::remove_file(path))))?;
            written.lock().insert(object.key.id, (object, paths));
            Ok(())
        };
        let stem = |key: &ObjectKey| Some(folder.join(key.id.to_string()));
        let visit = async |portion: Portion| portion.rebuild(is_due, stem, &note).await;
        let mut findings = self.archive.read_confirmed(|shard| wanted.has_shard(shard), visit).await?;
        let written = written.into_inner();
        if wanted.only.is_some() && !written.is_empty() {
            findings.clear();
        }
        Ok((written, findings))
    }

    /// The objects in some shards that have or had state, damaged or not.
    async fn keys(
        &self,
        has_shard: impl Fn(ShardId) -> bool,
        has: impl Fn(&ObjectKey) -> bool,
    ) -> Result<(BTreeMap<ObjectKey, ShardId>, Vec<Finding>), Fault> {
        let found = Mutex::new(BTreeMap::new());
        let visit = async |portion: Portion| -> Result<Problems, Fault> {
            let (shards, unread) = portion.keys_by_shard().await?;
            for (shard, keys) in shards {
                found.lock().extend(keys.into_iter().filter(&has).map(|key| (key, shard)));
            }
            Ok([unread, portion.rebuild(|_| false, |_| None, async |_, _| Ok(())).await?].concat())
        };
        let findings = self.archive.read_confirmed(has_shard, visit).await?;
        Ok((found.into_inner(), findings))
    }

    /// The ids of the wanted objects that have or had state, damaged or not.
    pub async fn object_ids(&self, wanted: Wanted) -> anyhow::Result<BTreeSet<ObjectId>> {
        let (keys, findings) = self.keys(|shard| wanted.has_shard(shard), |key| wanted.has(key)).await?;
        let ids = keys.into_keys().map(|key| key.id).collect();
        findings.first().map_or(Ok(ids), |finding| Err(anyhow::anyhow!("{finding}")))
    }

    /// Looks through every shard for the objects of a namespace that the catalog lacks, and has not deleted.
    pub async fn find_stray(&self, namespace: NamespaceId) -> Result<Option<Wanted>, Fault> {
        let catalog = self.catalog();
        let is_own = |key: &ObjectKey| key.namespace == namespace && catalog.lacks(key.kind, namespace);
        let (keys, _) = self.keys(|_| !catalog.is_deleted(namespace), is_own).await?;
        let at_home = keys.into_iter().min_by_key(|(_, shard)| shard.group().jurisdiction());
        Ok(at_home.map(|(key, shard)| Wanted { namespace, kind: key.kind, group: shard.group(), only: None }))
    }

    /// A backup has every body among its own files.
    pub(crate) fn bucket_of(&self, body: &BodyFile) -> Bucket {
        self.buckets.tagged(body.bucket(), &self.newest.lock().log_buckets)
    }

    pub fn has_log_buckets(&self) -> bool {
        !self.newest.lock().log_buckets.is_empty()
    }

    pub(crate) fn has_retired(&self, tag: BucketTag) -> bool {
        self.newest.lock().retired.iter().any(|url| self.buckets.tag(url) == tag)
    }

    /// A KV value or an R2 body, checked as it is read.
    pub fn value(&self, key: StoredKey) -> impl Stream<Item = Result<Bytes, Fault>> + Send + use<> {
        let files = Vec::from_iter(key.files.into_iter().map(|file| (self.bucket_of(&file), file)));
        let files = stream::iter(files).map(|(bucket, file)| async move {
            let pieces = file.decode(read_file(&bucket, &file.key).await?);
            let pieces = pieces.ok_or_else(|| damaged(&file.key, "it is damaged"))?;
            Ok::<_, Fault>(stream::iter(pieces).map(Ok))
        });
        stream::iter([Ok(key.inline)]).chain(files.buffered(2).try_flatten())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_read_without_the_shards_that_hold_none_of_it() {
        let wanted = Wanted {
            namespace: NamespaceId([1; 16]),
            kind: Kind::numbered(1),
            group: GroupId(7),
            only: None,
        };
        let shards = (0..=u32::from(u16::MAX)).map(ShardId).filter(|shard| wanted.has_shard(*shard));
        assert!((1..=partition_ids().count()).contains(&shards.count()));
    }
}
