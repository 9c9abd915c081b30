//! Reads from a backup, or an older copy of a log bucket, the objects that a running cluster has lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use futures::{StreamExt, TryStreamExt, stream};
use leasehold_bucket::{BucketError, BucketUrl};
use leasehold_model::{Kind, NamespaceId, ObjectKey, ShardId};
use leasehold_services::{Layout, StoredPartition};
use leasehold_storage::{BackedUp, Fault, Finding, ObjectInfo, Portion, Problems, Remains};
use parking_lot::Mutex;

use crate::{
    FILES_AT_ONCE, Progress, Source, patiently,
    source::{damaged, read_file},
    walk::Walk,
};

/// Keeps a question within the API's limit.
const KEYS_AT_ONCE: usize = 1000;
const QUESTIONS_AT_ONCE: usize = 16;

impl Source {
    /// How far this backup has each of the `shards` that it has whole, and apart those that are damaged in it. It reads them all, since a cluster may give up
    /// what is left of a shard on this word.
    pub async fn backed_up(
        &self,
        shards: &BTreeSet<ShardId>,
    ) -> anyhow::Result<(BTreeMap<ShardId, BackedUp>, BTreeSet<ShardId>)> {
        let progress = Progress::default();
        let (_, damaged) =
            Walk::new(self, None, None, &progress).objects(|shard| shards.contains(&shard)).await?;
        let whole =
            self.archive.backed_up(|shard| shards.contains(&shard) && !damaged.contains(&shard)).await?;
        Ok((whole, damaged))
    }

    /// The cluster has deleted the files of the values that were overwritten or removed since the backup.
    /// Those of a log bucket that it no longer uses go to the control bucket, as in a restore.
    async fn put_back_bodies(
        &self,
        cluster: &Self,
        partition: &Path,
        namespace: NamespaceId,
    ) -> Result<(), Fault> {
        StoredPartition::leave_buckets(partition, |tag| cluster.has_retired(tag))
            .map_err(|error| damaged("its keys", error))?;
        let bodies = StoredPartition::open(partition, namespace).and_then(|partition| partition.body_files());
        let copies = stream::iter(bodies.map_err(|error| damaged("its keys", error))?).map(async |body| {
            let outage = |error| Fault::Unavailable(format!("{}: {error}", body.key));
            let bucket = cluster.bucket_of(&body);
            match patiently(|| bucket.get_range(&body.key, 0..1)).await {
                Err(BucketError::NotFound) => {}
                found => return found.map(drop).map_err(outage),
            }
            let content = read_file(&self.control, &body.key).await?;
            body.decode(content.clone()).ok_or_else(|| damaged(&body.key, "it is damaged"))?;
            patiently(|| bucket.put(&body.key, content.clone())).await.map_err(outage)
        });
        copies.buffer_unordered(FILES_AT_ONCE).try_collect().await
    }
}

/// The way into a running cluster's barred objects.
pub struct PutBack<'a, Lost, Send> {
    /// As it was once its losses had been isolated.
    pub cluster: &'a Source,
    pub folder: &'a Path,
    /// Picks those that were hit from a shard's keys.
    pub lost: Lost,
    /// Takes the files of each object of which there is more than the cluster has, and what remains of it there.
    pub send: Send,
}

impl<Lost, Send> PutBack<'_, Lost, Send>
where
    Lost: AsyncFn(ShardId, Vec<ObjectKey>) -> Result<Vec<(ObjectKey, Remains)>, Fault>,
    Send: AsyncFn(ObjectInfo, Vec<PathBuf>, Remains) -> Result<(), Fault>,
{
    /// Returns the shards for which the backup fell short, and why.
    pub async fn backup(
        &self,
        backup: &Source,
        shards: &BTreeSet<ShardId>,
    ) -> Result<(BTreeSet<ShardId>, Vec<Finding>), Fault> {
        let short = Mutex::new(BTreeSet::new());
        let visit = async |portion: Portion| {
            let problems = self.portion(&portion, Some(backup)).await?;
            short.lock().extend(problems.iter().map(|(shard, _)| *shard));
            Ok(problems)
        };
        let findings = backup.archive.read_confirmed(|shard| shards.contains(&shard), visit).await?;
        Ok((short.into_inner(), findings))
    }

    /// Takes what log buckets that the shards have left still have, unless a backup is later. Returns those that can't be read.
    pub async fn former_buckets(
        &self,
        shards: &BTreeMap<ShardId, Option<BackedUp>>,
    ) -> Result<Vec<BucketUrl>, Fault> {
        let backed_up = shards.iter().filter_map(|(shard, it)| Some((*shard, it.clone()?))).collect();
        let visit = async |portion: Portion| self.portion(&portion, None).await;
        self.cluster.archive.read_former_buckets(|shard| shards.contains_key(&shard), &backed_up, visit).await
    }

    async fn portion(&self, portion: &Portion, with_bodies: Option<&Source>) -> Result<Problems, Fault> {
        let (mut questions, (keys, mut unread)) = (Vec::new(), portion.keys_by_shard().await?);
        for (shard, keys) in keys {
            // An old schedule would repeat runs that have ended. An empty one starts from the function's settings.
            let keys = Vec::from_iter(keys.into_iter().filter(|key| key.kind != Kind::CRON));
            questions.extend(keys.chunks(KEYS_AT_ONCE).map(|keys| (shard, keys.to_vec())));
        }
        let answers = stream::iter(questions).map(async |(shard, keys)| {
            self.cluster.archive.improved_by(portion, shard, (self.lost)(shard, keys).await?).await
        });
        let mut wanted = BTreeMap::new();
        for (improved, problems) in
            answers.buffer_unordered(QUESTIONS_AT_ONCE).try_collect::<Vec<_>>().await?
        {
            wanted.extend(improved);
            unread.extend(problems);
        }
        let stem = |key: &ObjectKey| Some(self.folder.join(format!("{}-{}", key.namespace, key.id)));
        let deliver = async |object: ObjectInfo, paths: Vec<PathBuf>| {
            let sent = async {
                if let Some(backup) = with_bodies.filter(|_| Layout::is_table(object.key.kind))
                    && let [partition] = &paths[..]
                {
                    backup.put_back_bodies(self.cluster, partition, object.key.namespace).await?;
                }
                let remains = wanted[&object.key];
                (self.send)(object, paths.clone(), remains).await
            };
            let sent = sent.await;
            paths.iter().for_each(|path| drop(std::fs::remove_file(path)));
            sent
        };
        let problems = portion.rebuild(|key| wanted.contains_key(key), stem, deliver).await?;
        unread.retain(|problem| !problems.contains(problem));
        Ok([problems, unread].concat())
    }
}
