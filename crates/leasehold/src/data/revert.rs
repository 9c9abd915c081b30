//! `leasehold revert`: puts one object or namespace of a running cluster back as a backup has it.
//!
//! All that it will write is read and checked first, so a damaged backup changes nothing. Each
//! object or key then changes atomically, and running it again finishes a run that was cut short.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet, HashSet},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use axum::http::{Method, StatusCode};
use futures::{StreamExt, TryStreamExt, stream};
use leasehold_api::{Client, ClientError};
use leasehold_backup::Source;
use leasehold_bucket::BucketUrl;
use leasehold_model::{Jurisdiction, Kind, ObjectId, ObjectKey};
use leasehold_services::{Layout, StoredKey, partition_ids};
use leasehold_storage::{Damage, Fault, Finding, ObjectInfo};
use serde_json::json;

use super::{
    Resolved, Selection, by_suffix, cluster_in, ensure_own_backups, full_name,
    ids::{Unnamed, Which},
    import::{OBJECTS_AT_ONCE, upload},
    keys::{Key, Keys},
    meter::shown,
    owner::Upload,
    past,
    place::Place,
    values::for_each_key,
};
use crate::cluster_file::Target;

/// Keeps a request within the API's limit, whatever its keys hold.
const REMOVALS_AT_ONCE: usize = 250;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder or s3:// URL that `leasehold backup` wrote to
    #[arg(required_unless_present = "at", requires = "number")]
    from: Option<Place>,
    /// Which backup, as `leasehold backups` lists them
    #[arg(long)]
    number: Option<u64>,
    /// In place of a backup: a time in the history of a class or D1 database, such as 2026-07-13T08:46:42Z
    #[arg(long, value_name = "TIME", value_parser = past::parse_time, conflicts_with_all = ["from", "number", "key"])]
    at: Option<jiff::Timestamp>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    which: Which,
    #[command(flatten)]
    unnamed: Unnamed,
    /// For KV or R2: only this key
    #[arg(long, conflicts_with_all = ["name", "id"])]
    key: Option<String>,
    /// The cluster's control bucket, which shows the objects made since the backup, and what is damaged
    #[arg(long, env = "LEASEHOLD_BUCKET", value_name = "URL")]
    bucket: Option<BucketUrl>,
}

struct Revert {
    backup: Source,
    client: Client,
    /// The namespace in the backup, and in the cluster. They differ if it was deleted and made again.
    old: Resolved,
    live: Resolved,
    scratch: tempfile::TempDir,
    put_back: Cell<u64>,
    removed: Cell<u64>,
}

pub async fn run(
    Arguments { from, number, at, target, selection, which, unnamed, key, bucket }: Arguments,
) -> Result<()> {
    let Some(from) = from else {
        return past::run(target.read()?.client()?, selection, which, at.context("give a backup or --at")?)
            .await;
    };
    let ((repository, backup), client) = (from.backup(number).await?, target.read()?.client()?);
    ensure_own_backups(&client, &repository, &from.0).await?;
    let backup = Source::backup(&repository, backup);
    let old = selection.resolve(&backup.catalog()).context("in the backup")?;
    let live = find_live(&selection, (old, &backup), &client).await?;
    let (put_back, removed) = Default::default();
    let revert = Revert {
        backup,
        client,
        old,
        live,
        scratch: super::scratch_in(&std::env::temp_dir())?,
        put_back,
        removed,
    };

    let has_keys = Layout::is_table(live.kind);
    let things = if has_keys { "Keys" } else { "Objects" };
    let work = async {
        match (Layout::of(live.kind), which.resolve(&old)?, &key) {
            (None, ..) if live.kind != Kind::Durable => {
                anyhow::bail!("it belongs to a service of a newer release")
            }
            (None, _, None) | (Some(Layout::Database { .. }), None, None) => {
                revert.objects(&which, &unnamed, bucket).await
            }
            (Some(Layout::Table { .. }), None, _) => revert.keys(key.as_deref(), bucket).await,
            (Some(Layout::Native), None, None) => revert.revive(bucket).await,
            _ => anyhow::bail!("--name and --id are for a class, and --key is for KV or R2"),
        }
    };
    let done = || {
        format!("{things} put back: {}. Removed as newer: {}.", revert.put_back.get(), revert.removed.get())
    };
    let outcome = shown(work, done).await;
    println!("{}", done());
    outcome
}

/// The backup's namespace in the cluster, or the one that was made again in its place. A name may have passed to
/// another namespace, or be that of another function's class, and then the backup's would overwrite a stranger.
async fn find_live(
    selection: &Selection,
    (old, backup): (Resolved, &Source),
    client: &Client,
) -> Result<Resolved> {
    let resolve = async |namespace: String| {
        let wanted = Selection { namespace, kind: Some(old.kind), ..selection.clone() };
        client.call::<Resolved>(Method::POST, &["data", "resolve"], json!(wanted)).await
    };
    let finds_old = async |namespace| match resolve(namespace).await {
        Err(ClientError::Refused { status: StatusCode::BAD_REQUEST, .. }) => Ok(false),
        found => found.map(|found| found.id == old.id),
    };
    if finds_old(selection.namespace.clone()).await? {
        return Ok(old);
    }
    let catalog = backup.catalog();
    let name = catalog.namespace(old.id).map_or(selection.namespace.clone(), |it| full_name(&catalog, it));
    let live =
        resolve(name).await.context("in the cluster, where a deleted namespace must first be made again")?;
    ensure!(old.kind == live.kind, "that name belongs to another kind of namespace in the backup");
    let old_lives = finds_old(old.id.to_string()).await?;
    ensure!(
        !old_lives && catalog.namespace(live.id).is_none(),
        "{:?} was namespace {} when the backup was taken, and is now {}, after a renaming. Nothing was changed; \
         give the id of the one that you mean as --namespace",
        selection.namespace,
        old.id,
        live.id
    );
    Ok(live)
}

type Objects = BTreeMap<ObjectId, (ObjectInfo, Vec<PathBuf>)>;

fn replacing(key: ObjectKey, name: Option<String>, alarm_ms: Option<u64>) -> Upload {
    Upload { replace: true, ..Upload::new(key, name, alarm_ms) }
}

fn ensure_sound(findings: &[Finding]) -> Result<()> {
    findings.iter().for_each(|finding| eprintln!("{finding}"));
    ensure!(findings.is_empty(), "the backup is damaged, so nothing was changed");
    Ok(())
}

const UNFINISHED: &str = "the revert is unfinished; run it again. Damaged keys need a whole revert with --bucket, \
                          and damaged shards need `leasehold accept-loss` instead";

const SOUND: &str = "a queue or schedule can't be reverted unless --bucket shows that it is damaged, \
                     since it would repeat its work";

impl Revert {
    /// Replaces a queue or a function's schedule, but only if it is lost.
    async fn revive(&self, bucket: Option<BucketUrl>) -> Result<()> {
        let bucket = bucket.context(SOUND)?;
        // An old schedule would repeat runs that have ended. An empty one starts from the function's settings.
        let mut backed_up = Objects::new();
        if self.live.kind != Kind::CRON {
            let read =
                self.backup.write_objects(self.old.wanted(None), self.scratch.path(), async |_, _| Ok(()));
            let (queue, findings) = read.await?;
            ensure_sound(&findings)?;
            backed_up = queue;
        }
        let (sound, mut lost) = self.survey(&bucket).await.context(UNFINISHED)?;
        // An accepted loss may have left no trace of a queue. One that was merely drained still has its file.
        lost.extend(backed_up.keys().filter(|id| !sound.contains(id)));
        ensure!(!lost.is_empty(), SOUND);
        for id in lost {
            self.replace_partition(id, &backed_up).await?;
            self.put_back.update(|count| count + 1);
        }
        Ok(())
    }

    /// The objects that are sound in the cluster's buckets, and those that are damaged.
    async fn survey(&self, bucket: &BucketUrl) -> Result<(BTreeSet<ObjectId>, BTreeSet<ObjectId>)> {
        let (cluster, copies) =
            (cluster_in(&self.client, bucket).await?, tempfile::tempdir_in(self.scratch.path())?);
        let (sound, findings) =
            cluster.write_objects(self.live.wanted(None), copies.path(), async |_, _| Ok(())).await?;
        let damaged = findings.into_iter().map(|finding| match finding {
            Finding::Object(Damage { object, .. }) => Ok(object.id),
            finding => anyhow::bail!("{finding}"),
        });
        Ok((sound.into_keys().collect(), damaged.collect::<Result<_>>()?))
    }

    /// Makes an object the backup's, or empty if that has none. Only its owner knows whether a queue or schedule
    /// that is damaged in the bucket still works, and would lose work by this.
    async fn replace_partition(&self, id: ObjectId, backed_up: &Objects) -> Result<()> {
        let key = ObjectKey { kind: self.live.kind, namespace: self.live.id, id };
        let paths = backed_up.get(&id).map(|(_, paths)| paths.clone()).unwrap_or_default();
        let replace = Layout::is_table(key.kind);
        // A time long past. The turn that it gets finds what is due.
        let partition = Upload { replace, replace_if_lost: !replace, ..replacing(key, None, Some(1)) };
        upload(&self.client, partition, by_suffix(paths), Default::default()).await
    }

    async fn objects(&self, which: &Which, unnamed: &Unnamed, bucket: Option<BucketUrl>) -> Result<()> {
        let only = which.resolve(&self.old)?;
        let read = self.backup.write_objects(self.old.wanted(only), self.scratch.path(), async |_, _| Ok(()));
        let (objects, findings) = read.await?;
        ensure_sound(&findings)?;
        ensure!(only.is_none() || !objects.is_empty(), "the backup has no such object");
        let mut newer = match Layout::of(self.live.kind) {
            Some(Layout::Database { .. }) => BTreeSet::from([self.live.database_id()]),
            _ if only.is_some() => BTreeSet::new(),
            _ => {
                let bucket =
                    bucket.context("name the cluster's bucket with --bucket, to revert a whole class")?;
                let cluster = cluster_in(&self.client, &bucket).await?;
                cluster.object_ids(self.live.wanted(None)).await.context(UNFINISHED)?
            }
        };

        let (theirs, ours) = (self.old.signer(), self.live.signer());
        let key = |id| ObjectKey { kind: self.live.kind, namespace: self.live.id, id };
        let (mut jobs, mut listed, mut unknown) = (Vec::new(), unnamed.listed(&theirs)?, Vec::new());
        for (old, (ObjectInfo { name, alarm_ms, .. }, paths)) in objects {
            let name = which.name.clone().or(listed.remove(&old)).or(name.map(|name| name.to_string()));
            let name = name.filter(|name| theirs.is_name_of(name, &old));
            let id = name.as_ref().map_or(ours.sign(old), |name| ours.named(name, Jurisdiction::of(&old)));
            if name.is_none() && id != old && self.live.kind == Kind::Durable {
                unknown.push((old, id));
            }
            newer.remove(&id);
            let files = by_suffix(paths);
            jobs.push((replacing(key(id), name, alarm_ms), files, &self.put_back));
        }
        unnamed.give_new_ids(&unknown, jobs.len())?;
        let empty = |id| replacing(key(id), None, None);
        jobs.extend(newer.into_iter().map(|id| (empty(id), Vec::new(), &self.removed)));
        let sends = stream::iter(jobs).map(async |(object, files, count)| {
            let id = object.key.id;
            upload(&self.client, object, files, Default::default())
                .await
                .with_context(|| format!("object {id}"))?;
            count.update(|count| count + 1);
            anyhow::Ok(())
        });
        sends.buffer_unordered(OBJECTS_AT_ONCE).try_collect().await.context(UNFINISHED)
    }

    async fn keys(&self, only: Option<&str>, bucket: Option<BucketUrl>) -> Result<()> {
        let (old, kept) = (self.old.id, RefCell::new(HashSet::new()));
        let is_wanted = |stored: &StoredKey| only.is_none_or(|only| only == stored.key);
        let check = async |stored: StoredKey| {
            if is_wanted(&stored) {
                kept.borrow_mut().insert(stored.key.clone());
                self.backup.value(stored).try_for_each(async |_| Ok(())).await?;
            }
            Ok(())
        };
        let check_all = async |_: &ObjectInfo, paths: &[PathBuf]| match paths {
            [partition] => for_each_key(partition, old, &check).await,
            _ => Ok(()),
        };
        let (partitions, findings) =
            self.backup.write_objects(self.old.wanted(None), self.scratch.path(), check_all).await?;
        ensure_sound(&findings)?;
        let kept = kept.take();
        ensure!(only.is_none() || !kept.is_empty(), "the backup has no such key");
        // A damaged partition takes no write. Its keys are still put back, since the files of its large values may be gone.
        if let Some(bucket) = bucket.filter(|_| only.is_none()) {
            for id in self.survey(&bucket).await.context(UNFINISHED)?.1 {
                self.replace_partition(id, &partitions).await.context(UNFINISHED)?;
            }
        }

        let ticket = self.begin(only).await.context(UNFINISHED)?;
        let put = async |stored: StoredKey| {
            if is_wanted(&stored) { self.put(ticket, stored).await } else { Ok(()) }
        };
        let paths = partitions.values().flat_map(|(_, paths)| paths);
        let puts = stream::iter(paths).map(|partition| for_each_key(partition, old, &put));
        puts.buffer_unordered(OBJECTS_AT_ONCE).try_collect::<()>().await.context(UNFINISHED)?;
        if only.is_none() {
            self.remove_all_but(ticket, &kept).await.context(UNFINISHED)?;
        }
        Ok(())
    }

    /// After this, nothing that an earlier run has sent for these keys can land.
    async fn begin(&self, only: Option<&str>) -> Result<u64> {
        // That includes the replacement for a partition in which only the earlier run found damage.
        for id in partition_ids().filter(|_| only.is_none()) {
            let key = ObjectKey { kind: self.live.kind, namespace: self.live.id, id };
            self.client.call::<u64>(Method::POST, &["data", "ticket"], json!(key)).await?;
        }
        Ok(Keys(&self.client, self.live.id).begin(only).await?)
    }

    async fn put(&self, ticket: u64, stored: StoredKey) -> Result<(), Fault> {
        let (name, head) = (stored.key.clone(), stored.head.to_vec().into());
        let key = Key { name, head, expires_ms: stored.expires_ms, size: stored.size() };
        let sent = Keys(&self.client, self.live.id).put(ticket, &key, self.backup.value(stored)).await;
        sent.map_err(|error| Fault::Unavailable(format!("key {:?}: {error}", key.name)))?;
        self.put_back.update(|count| count + 1);
        Ok(())
    }

    async fn remove_all_but(&self, ticket: u64, kept: &HashSet<String>) -> Result<()> {
        let (live, mut after) = (self.live.id.to_string(), None::<String>);
        loop {
            let mut keys = Keys(&self.client, self.live.id).list(after.as_deref()).await?;
            let Some(last) = keys.last() else { return Ok(()) };
            after = Some(last.clone());
            keys.retain(|key| !kept.contains(key));
            for keys in keys.chunks(REMOVALS_AT_ONCE) {
                self.client
                    .call::<()>(Method::POST, &["data", "keys", &live, "remove"], json!((ticket, keys)))
                    .await?;
                self.removed.update(|count| count + keys.len() as u64);
            }
        }
    }
}
