//! Takes a backup of a cluster that may be running. It only reads the cluster's buckets.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use leasehold_bucket::{Bucket, Store};
use leasehold_model::Env;
use leasehold_peer::Secret;
use leasehold_storage::STATE_PREFIX;

use crate::{
    Backup, Problem, Progress, Pruned, Repository, SECRET_CHECK, Source,
    backup_files::BackupFiles,
    extent::require_no_step_back,
    lineage::Lineage,
    repository::{Index, Run},
    rot::Rot,
    source::read_file,
    walk::Walk,
};

const NOTE_EVERY: Duration = Duration::from_secs(30);
/// Each is up to 8 MiB, and must arrive in time on a slow link.
const PACK_FILES_AT_ONCE: usize = 4;

pub struct Options {
    /// Lets code be checked before it is copied.
    pub secret: Option<Secret>,
    /// Share no file with earlier backups.
    pub full: bool,
    /// How many backups to keep, if not all.
    pub keep: Option<u64>,
}

pub struct Taken {
    pub backup: Backup,
    /// The backup whose checks it relied on, for the objects that have not changed since.
    pub since: Option<u64>,
    /// The files of earlier backups that have gone bad. This one does not use them.
    pub spoiled: Vec<Problem>,
    pub pruned: Pruned,
}

/// What is damaged or out of reach is listed in the backup, which has all the rest. Nothing is then pruned.
pub async fn take(control: Bucket, place: Bucket, options: Options, progress: &Progress) -> Result<Taken> {
    let started_ms = Env::system().wall_ms();
    let mut source = Source::cluster(control).await?;
    source.archive = source.archive.leaving_out_unreachable();
    let secret_check = read_file(&source.control, SECRET_CHECK).await?;
    let keyring = source.keyring(&secret_check).await?;
    let secret = options.secret.as_ref().map(|it| keyring.unlock(it)).transpose()?;

    let repository = Repository { rot: Some(Rot::default()), ..Repository::create(place).await? };
    repository.admit(&Source::fingerprint_of(&source.control).await?).await?;
    let Run { number, earlier, salvaged: mut shareable } = repository.begin().await?;
    shareable.extend(earlier.iter().flat_map(|it| it.files.clone()));
    let known = earlier.as_ref().and_then(|it| it.lineage.as_ref());
    let lineage = Lineage::at_start(&source, known).await?;
    // A cluster that has gone on from an old copy gives the same names to other files.
    let full = options.full || known.is_some_and(|then| !lineage.control.follows(&then.control));
    let sizes = repository.sizes().await?;
    shareable.retain(|key, file| !full && sizes.get(&file.key(key)) == Some(&file.size));
    let spoiled = drop_spoiled_packs(&repository, &mut shareable, progress).await?;
    // Packs are copied unchecked, so a backup's damage may lie in its own, and the cluster's may have been put right since.
    let is_flawed = earlier.as_ref().is_some_and(|it| !it.is_sound());
    let doubted = shareable.extract_if(.., |key, _| is_flawed && key.starts_with(STATE_PREFIX)).collect();
    // A file that is copied again may have been damaged since it was checked.
    let earlier =
        earlier.filter(|it| it.is_sound() && it.files.keys().all(|key| shareable.contains_key(key)));
    let since = earlier.as_ref().map(|it| it.number);
    let backup_files = BackupFiles::to_fill(&repository, number, shareable, doubted, progress.clone());
    backup_files.put(SECRET_CHECK, secret_check.clone()).await?;

    let mut walk = Walk::new(&source, secret.as_ref(), Some(&backup_files), progress);
    if let Some(earlier) = earlier {
        walk.checked = Source::backup(&repository, earlier).archive.checked().await?;
    }
    let note = async || {
        let files = backup_files.files.lock().clone();
        repository.note(number, files).await;
    };
    let keep_noting = async {
        loop {
            tokio::time::sleep(NOTE_EVERY).await;
            note().await;
        }
    };
    let walked = tokio::select! {
        biased;
        failure = backup_files.failure.wait() => Err(anyhow!("cannot write to {}: {failure}", repository.bucket.url())),
        problems = walk.run() => problems,
        never = keep_noting => never,
    };
    if walked.is_err() {
        note().await;
    }
    let problems = walked?;
    // It is read again, since code that was copied may be under a secret that came into use meanwhile.
    let later = source.keyring(&secret_check).await?;
    for (key, content) in keyring.files().iter().chain(later.files()) {
        backup_files.put(key, content.clone()).await?;
    }
    let needed = if problems.is_empty() { walk.led_to.into_inner() } else { Default::default() };
    let lineage = lineage.at_end(&source, &needed).await?;
    let mut seed = source.newest.lock().seed.clone();
    seed.set_sources(walk.sources.into_inner());
    let (problems, files) =
        (problems.iter().map(ToString::to_string).collect(), backup_files.files.lock().clone());
    let (format, doubts) = (source.newest.lock().format, walk.doubts.into_inner());
    let backup = Backup { number, started_ms, problems, seed, files, format, doubts, lineage };
    require_no_step_back(&repository, &backup).await?;
    repository.finish(&backup).await?;

    let pruned = match options.keep.filter(|_| backup.is_sound()) {
        Some(keep) => (repository.prune(number, keep).await)
            .with_context(|| format!("backup {number} is complete, but older ones could not be pruned"))?,
        None => Pruned::default(),
    };
    Ok(Taken { backup, since, spoiled, pruned })
}

/// Unchanged objects are not rebuilt, so only this keeps a pack that has gone bad from passing to every later backup.
async fn drop_spoiled_packs(
    repository: &Repository,
    shareable: &mut Index,
    progress: &Progress,
) -> Result<Vec<Problem>> {
    let (files, mut spoiled) = (BackupFiles::to_read(repository, shareable.clone()), Vec::new());
    let keys = Vec::from_iter(shareable.keys().filter(|key| key.starts_with(STATE_PREFIX)).cloned());
    let reads = stream::iter(keys).map(async |key| files.read(&key).await.map(|read| (key, read)));
    let mut reads = reads.buffered(PACK_FILES_AT_ONCE);
    let cannot_read = || format!("cannot read {}", repository.bucket.url());
    while let Some((key, (content, problem))) = reads.try_next().await.with_context(cannot_read)? {
        progress.update(|tally| tally.reread_bytes += content.map_or(0, |content| content.len() as u64));
        if let Some(problem) = problem {
            shareable.remove(&key);
            spoiled.push(problem);
        }
    }
    Ok(spoiled)
}
