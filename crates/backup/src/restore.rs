//! Makes a new cluster's bucket of a backup.
//!
//! The bucket names no node, coordinator or log bucket of the original, and has no identity until
//! its first process starts. So the two clusters can run side by side, and neither can prune the other's backups.
//! Its files are in a new [`Generation`], so it may also take the address of an original whose processes still run.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use leasehold_bucket::{
    Bucket, BucketError, Buckets, Listed,
    identity::{Generation, enter, first_writer_wins},
    read_named,
};
use leasehold_model::Env;
use leasehold_storage::unless_down;

use crate::{
    Backup, FILES_AT_ONCE, Problem, Progress, Repository, SECRET_CHECK, Source, backup_files::BackupFiles,
    patiently, source::read_file,
};

/// Random text that tells a restored cluster from its original, whose `identity` file it has.
/// A second line has the original's fingerprint.
const RESTORED: &str = "restored";

impl Source {
    /// Differs between any two clusters, and stays the same when a bucket is moved or upgraded.
    pub async fn fingerprint_of(control: &Bucket) -> Result<String> {
        Ok(Self::lineage_of(control).await?.swap_remove(0))
    }

    /// A cluster's fingerprint, and those of the first of its line and of the one that it was restored from.
    pub async fn lineage_of(control: &Bucket) -> Result<Vec<String>> {
        let env = Env::system();
        let control = &patiently(|| enter(&env, control)).await.context(SECRET_CHECK)?;
        let restored = match patiently(|| read_named(&env, 0, || control.get(RESTORED))).await {
            // Only a restored cluster has a generation, so even then it doesn't pass for its original.
            Err(BucketError::NotFound) => Generation::entered_in(control).to_string().into(),
            found => found.context(RESTORED)?,
        };
        let identity = read_file(control, SECRET_CHECK).await?;
        let with = |own: &[u8]| format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&[&identity, own].concat()));
        let original = String::from_utf8_lossy(&restored).lines().nth(1).map(str::to_owned);
        Ok([with(&restored), with(&[])].into_iter().chain(original).collect())
    }
}

/// Begins the mark that a target holds in place of its identity.
const UNFINISHED: &str = "The restore of backup";

/// The target must be empty, or hold an unfinished restore of the same backup. Returns the files that
/// are damaged in the backup. If there are any, it stays unfinished unless `accept_damage` is set.
pub async fn restore(
    repository: &Repository,
    backup: Backup,
    bucket: Bucket,
    accept_damage: bool,
    progress: &Progress,
) -> Result<Vec<Problem>> {
    let Backup { number, started_ms, seed, files, .. } = backup;
    let (env, url) = (Env::system(), bucket.url());
    let (mark, generation) =
        begin(&env, &bucket, &format!("{UNFINISHED} {number}, taken at {started_ms}, is unfinished.\n"))
            .await?;
    // This run may stall while another finishes, and a cluster starts. Its requests fail once the mark is gone.
    let target = generation.enter(&env, &bucket, mark);
    let present = patiently(|| target.list("")).await.with_context(|| format!("cannot list {url}"))?;
    let is_there = |key: &String, size| {
        present.binary_search_by(|file| file.key.cmp(key)).is_ok_and(|at| present[at].size == size)
    };
    let due = files.iter().filter(|(key, file)| *key != SECRET_CHECK && !is_there(key, file.size));
    let due = Vec::from_iter(due.map(|(key, _)| key.clone()));
    let backup_files = BackupFiles::to_read(repository, files);
    let copy = async |key: &str| {
        let (content, problem) = backup_files.read(key).await.context("cannot read the backup")?;
        if let Some(content) = content.filter(|_| problem.is_none() || accept_damage) {
            let written = patiently(|| target.put(key, content.clone())).await;
            written.with_context(|| format!("cannot write to {url}"))?;
            progress.update(|tally| tally.copied_bytes += content.len() as u64);
        }
        anyhow::Ok(problem)
    };
    let copies = stream::iter(&due).map(|key| copy(key)).buffered(FILES_AT_ONCE);
    let mut problems = Vec::from_iter(copies.try_collect::<Vec<_>>().await?.into_iter().flatten());
    if problems.is_empty() || accept_damage {
        let original = match repository.owner().await {
            // The backup is whole without it.
            Err(error) if error.downcast_ref() == Some(&BucketError::NotFound) => String::new(),
            owner => owner?,
        };
        let own = Bytes::from(format!("{:016x}\n{original}\n", env.random()));
        let cannot_write = || format!("cannot write to {url}");
        patiently(|| first_writer_wins(&target, RESTORED, own.clone())).await.with_context(cannot_write)?;
        let planted = unless_down(&env, &target, seed.plant(&env, &Buckets::new(target.clone()))).await?;
        planted.with_context(|| format!("a cluster has written to {url} meanwhile"))?;
        problems.extend(copy(SECRET_CHECK).await?);
    }
    if problems.is_empty() || accept_damage {
        let finished = Bytes::from(format!("{generation}\n"));
        let written = patiently(|| bucket.put(SECRET_CHECK, finished.clone())).await;
        written.with_context(|| format!("cannot write to {url}"))?;
    }
    Ok(problems)
}

/// Processes that have outlived their bucket put such files in an empty one at its address, before they notice.
/// Any real bucket has others too: a cluster's `identity` or its code, or a log bucket's `owner`.
fn is_stray(file: &Listed) -> bool {
    const FOLDERS: [&str; 10] =
        ["anchors", "bodies", "changes", "control", "logs", "probes", "roster", "shared", "state", "sweeps"];
    let mut folders = file.key.split('/').step_by(2).skip_while(|folder| *folder == "generations");
    file.key.contains('/') && folders.next().is_some_and(|folder| FOLDERS.contains(&folder))
}

/// Marks an empty bucket as this restore's, or finds that it is. The mark's second line is the generation.
async fn begin(env: &Env, bucket: &Bucket, first_line: &str) -> Result<(Bytes, Generation)> {
    let url = bucket.url();
    if bucket.list("").await.with_context(|| format!("cannot list {url}"))?.iter().all(is_stray) {
        // A listing may be wrongly blank, but a cluster's own file refuses this.
        match bucket.create(SECRET_CHECK, format!("{first_line}{}\n", Generation::draw(env)).into()).await {
            Ok(()) | Err(BucketError::Exists) => {}
            Err(error) => return Err(error).with_context(|| format!("cannot write to {url}")),
        }
    }
    let mark = match patiently(|| bucket.get(SECRET_CHECK)).await {
        Err(BucketError::NotFound) => Bytes::new(),
        found => found.with_context(|| format!("cannot read {url}"))?,
    };
    let text = String::from_utf8_lossy(&mark);
    ensure!(
        text.starts_with(UNFINISHED),
        "{url} is not empty; a restore needs a folder or prefix of its own"
    );
    let found = text.lines().next().unwrap_or_default();
    ensure!(
        text.starts_with(first_line),
        "{url} holds another restore. {found} Finish it with that --number"
    );
    let generation = Generation::named_in(&mark[first_line.len()..]);
    ensure!(
        generation != Generation::default(),
        "{url} holds a restore that release 0.3.0 began. Empty it, and restore again"
    );
    Ok((mark, generation))
}
