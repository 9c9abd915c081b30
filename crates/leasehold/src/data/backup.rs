//! `leasehold backup`, `backups` and `restore`.

use leasehold_backup::{Backup, Options, Progress, Repository, Taken};
use leasehold_bucket::BucketUrl;
use leasehold_model::Env;

use super::{
    meter::{checked, megabytes, shown, walked},
    place::{OptionalSecret, Place},
    time,
};
use crate::process::hazards_of;

#[derive(clap::Args)]
pub struct Take {
    /// Where backups are kept: a folder, or s3://BUCKET/PREFIX
    to: Place,
    /// The control bucket: s3://BUCKET/PREFIX, with keys from the AWS_* variables, or file:///FOLDER
    #[arg(long, env = "LEASEHOLD_BUCKET", value_name = "URL")]
    bucket: BucketUrl,
    /// Afterwards, delete the backups that are older than this many of the newest sound ones
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    keep: Option<u64>,
    /// Copy everything again, and share no file with earlier backups
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    secret: OptionalSecret,
}

pub async fn take(Take { to, bucket, keep, full, secret }: Take) -> anyhow::Result<()> {
    let (options, progress) = (Options { secret: secret.parse()?, full, keep }, Progress::default());
    let copied = || megabytes(progress.tally().copied_bytes);
    let work = leasehold_backup::take(bucket.open()?, to.create()?, options, &progress);
    let reread = || megabytes(progress.tally().reread_bytes);
    let line = || {
        format!("{}; {} copied, {} of earlier copies checked", walked(progress.tally()), copied(), reread())
    };
    let Taken { backup, since, spoiled, pruned } = shown(work, line).await?;
    spoiled.iter().for_each(|problem| println!("In an earlier backup, but not in this one: {problem}"));
    backup.problems.iter().for_each(|problem| println!("{problem}"));
    let rest = since.map(|number| format!("every object that is unchanged since backup {number}, plus "));
    println!(
        "Backup {}: {}{}. Copied {} of {}.",
        backup.number,
        rest.unwrap_or_default(),
        checked(progress.tally()),
        copied(),
        megabytes(backup.size())
    );
    for doubt in &backup.doubts {
        println!(
            "{doubt} (it belongs to no tenant, and may be half erased. No backup is deleted until that is over; \
             see `leasehold erase`)"
        );
    }
    if pruned.deleted > 0 {
        println!("Older backups deleted: {}.", pruned.deleted);
    }
    for number in pruned.spared {
        println!(
            "Backup {number} is kept, since nothing shows that a later one descends from it. To let it go, empty the \
             file `backups/{number:010}`."
        );
    }
    for number in pruned.rotten {
        println!(
            "Backup {number} can't be read, so every file that it may need is kept. To let it go, empty the file \
             `backups/{number:010}`."
        );
    }
    anyhow::ensure!(
        backup.problems.is_empty(),
        "the backup has all but what is damaged or out of reach, which is listed above"
    );
    Ok(())
}

#[derive(clap::Args)]
pub struct List {
    /// The folder or s3:// URL that `leasehold backup` wrote to
    place: Place,
}

pub async fn list(List { place }: List) -> anyhow::Result<()> {
    let repository = place.repository().await?;
    println!("{:>6}  {:<20}  {:>12}  PROBLEMS", "NUMBER", "STARTED", "SIZE");
    for number in repository.numbers().await? {
        match repository.backup(Some(number)).await {
            Ok(it) => {
                let (started, size) = (time(it.started_ms / 1000 * 1000), megabytes(it.size()));
                println!("{number:>6}  {started:<20}  {size:>12}  {}", it.problems.len());
            }
            Err(error) => println!("{number:>6}  {error:#}"),
        }
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct Restore {
    /// The folder or s3:// URL that `leasehold backup` wrote to
    from: Place,
    /// The new cluster's bucket, which must be empty: a folder, or s3://BUCKET/PREFIX
    to: Place,
    /// Which backup [default: the newest]
    #[arg(long)]
    number: Option<u64>,
    /// Finish even if files of the backup are damaged. What needs them then gives errors
    #[arg(long)]
    accept_damage: bool,
    /// Keep the tenants' API tokens, those that have been revoked since the backup too
    #[arg(long)]
    keep_tokens: bool,
    /// The original is gone, so run alarms, queues, Workflows and cron triggers from the start
    #[arg(long)]
    live: bool,
}

pub async fn restore(
    Restore { from, to, number, accept_damage, keep_tokens, live }: Restore,
) -> anyhow::Result<()> {
    let ((repository, mut backup), progress) = (from.backup(number).await?, Progress::default());
    backup.problems.iter().for_each(|problem| println!("Missing from this backup: {problem}"));
    let dropped = if keep_tokens { 0 } else { backup.drop_tokens() };
    backup.set_drill(!live);
    let later = newest_after(&repository, backup.number).await?;
    let stopped = later.as_ref().map_or_else(Vec::new, |later| backup.suspend_stopped_tenants(later));
    later.iter().for_each(|later| backup.take_keyring_of(later));
    let known_until = time(later.as_ref().unwrap_or(&backup).started_ms);
    let (number, size, taken) = (backup.number, megabytes(backup.size()), time(backup.started_ms));
    let target = to.create()?;
    hazards_of(&Env::system(), &target, false).await?.iter().for_each(|warning| eprintln!("{warning}"));
    let work = leasehold_backup::restore(&repository, backup, target, accept_damage, &progress);
    let problems =
        shown(work, || format!("{} of {size} copied", megabytes(progress.tally().copied_bytes))).await?;
    problems.iter().for_each(|problem| println!("{problem}"));
    anyhow::ensure!(
        problems.is_empty() || accept_damage,
        "the restore is unfinished. Put those files right and run it again, or add --accept-damage"
    );
    if dropped > 0 {
        println!(
            "Tokens left out, since any may have been revoked: {dropped}. Make new ones with `leasehold tenant token create`."
        );
    }
    for name in stopped {
        println!(
            "The tenant {name} was later deleted or suspended, so it is restored suspended. `leasehold tenant resume {name}` serves it."
        );
    }
    println!(
        "Tenants are as they were at {taken}. Delete or suspend again any that have been since {known_until}."
    );
    if !live {
        println!(
            "They serve requests, but run no alarm, queue, Workflow or cron trigger until `leasehold tenant go-live --all`."
        );
    }
    println!(
        "Restored backup {number}, {size}. Start a cluster on {} with the original's secret, as of {known_until}.",
        to.0
    );
    Ok(())
}

/// A damaged record may be the very reason for restoring an older backup, so it is passed over.
pub(super) async fn newest_after(repository: &Repository, number: u64) -> anyhow::Result<Option<Backup>> {
    for later in repository.numbers().await?.into_iter().rev().filter(|later| *later > number) {
        match repository.backup(Some(later)).await {
            Ok(backup) => return Ok(Some(backup)),
            Err(error) => eprintln!(
                "Backup {later} can't say which tenants were deleted, or which secret is in use: {error:#}"
            ),
        }
    }
    Ok(None)
}
