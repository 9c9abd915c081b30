//! `leasehold accept-loss`: the way out when part of a log, a pack or a whole log bucket is gone for good.
//!
//! Nothing that was hit serves until the last step, which names the epochs that the first one saw. So a run that
//! is cut short, or that a failover overtakes, leaves objects barred and never empty, and the next run finishes it.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use axum::http::Method;
use leasehold_api::Client;
use leasehold_backup::{PutBack, Repository, Source};
use leasehold_bucket::BucketUrl;
use leasehold_control::Span;
use leasehold_model::{Epoch, ShardId};
use leasehold_storage::{BackedUp, Fault, ObjectInfo};
use serde_json::json;

use super::{
    by_suffix, cluster_in, ensure_own_backups,
    import::upload,
    losses::{Losses, Step, each_shard},
    meter::shown,
    owner::Upload,
    place::Place,
    time,
};
use crate::cluster_file::Target;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Confirm that those objects may lack writes that clients were told had succeeded
    #[arg(long, required = true)]
    yes: bool,
    /// First put back each object that has lost more than a backup has, from the newest backup here that has it
    #[arg(long, value_name = "PLACE", requires = "bucket")]
    backup: Option<Place>,
    /// Use no backup that is newer than this one
    #[arg(long, requires = "backup")]
    number: Option<u64>,
    /// Say that there is no backup, so that what is lost may serve empty
    #[arg(long, conflicts_with = "backup")]
    no_backup: bool,
    /// The cluster's control bucket, which leads to older copies of log buckets, and takes a backup's large values
    #[arg(long, env = "LEASEHOLD_BUCKET", value_name = "URL")]
    bucket: Option<BucketUrl>,
}

const UNFINISHED: &str = "what was hit stays barred; run this again";
/// A shard that has no owner may never get one.
const MOST_PASSES: u32 = 5;
/// Most shards that are between two owners have arrived by then.
const BETWEEN_PASSES: Duration = Duration::from_secs(2);

pub async fn run(Arguments { target, backup, number, no_backup, bucket, .. }: Arguments) -> Result<()> {
    let client = target.read()?.client()?;
    let step = async |step: Step| {
        let call = client.call::<Losses>(Method::POST, &["data", "losses"], json!(step));
        shown(call, || "Waiting for the nodes".into()).await.context(UNFINISHED)
    };
    if let Some(bucket) = &bucket {
        cluster_in(&client, bucket).await?;
    }
    let backups = match backup.zip(bucket.clone()) {
        Some((place, bucket)) => Some(Backups::open(&client, &place, number, &bucket).await?),
        None => None,
    };
    let ensure_said = |losses: &Losses| {
        let lost = match losses {
            _ if no_backup || backups.is_some() => return Ok(()),
            Losses { whole: 0, emptied: 0, .. } => return Ok(()),
            Losses { whole: 0, emptied, .. } => format!("{emptied} objects have nothing left, and would"),
            Losses { whole, .. } => format!("{whole} shards are lost whole, and their objects might"),
        };
        bail!("{lost} serve empty. Name your backups with --backup PLACE, or say --no-backup")
    };
    let isolate = async || {
        let survey = step(Step::Survey).await?;
        ensure_said(&survey)?;
        let mut surveyed = BTreeMap::from_iter(each_shard(&survey.shards).map(|(shard, _)| (shard, None)));
        if let Some(backups) = &backups {
            backups.note_reach(&mut surveyed).await.context(UNFINISHED)?;
        }
        let isolated = step(Step::Isolate(Span::gather_by(surveyed))).await?;
        ensure_said(&isolated).map(|()| isolated)
    };
    let Isolated { mut shards, missed } = Isolated::by_passes(isolate).await?;

    let mut short = BTreeSet::new();
    if let Some(bucket) = bucket.filter(|_| !shards.is_empty()) {
        let shards = shards.keys().copied().collect();
        short = put_back(&client, &bucket, backups.as_ref(), shards).await.context(UNFINISHED)?;
    }
    shards.retain(|shard, _| !short.contains(shard));
    let left = step(Step::Accept(Span::gather_by(shards.clone()))).await?;
    let mut barred = BTreeSet::from_iter(each_shard(&left.shards).map(|(shard, _)| shard));
    let stayed = BTreeMap::from_iter(each_shard(&left.examined));
    barred.extend(shards.keys().filter(|shard| stayed.get(shard) != shards.get(shard)));
    let served = shards.keys().filter(|shard| !barred.contains(shard)).count();
    println!("Shards whose objects now serve from their last readable state: {served}.");

    ensure!(
        short.is_empty(),
        "{} shards stay barred, since no backup has all of them. With --no-backup they serve what has been put back",
        short.len()
    );
    ensure!(
        barred.is_empty(),
        "{} shards moved or were hit meanwhile, and stay barred; run this again",
        barred.len()
    );
    ensure!(
        missed.is_empty(),
        "{} shards were left out, since they kept moving or have no owner that can read them yet; run this again",
        missed.len()
    );
    Ok(())
}

struct Isolated {
    /// Those that were hit.
    shards: BTreeMap<ShardId, Epoch>,
    /// Those that no pass examined.
    missed: BTreeSet<ShardId>,
}

impl Isolated {
    /// A shard that moves during a pass may be examined by neither of its owners, so it needs another.
    async fn by_passes(isolate: impl AsyncFn() -> Result<Losses>) -> Result<Self> {
        let missed_by = |pass: &Losses| BTreeSet::from_iter(pass.missed.iter().flat_map(|it| it.shards()));
        let mut pass = isolate().await?;
        let mut all = Self { shards: each_shard(&pass.shards).collect(), missed: missed_by(&pass) };
        for _ in 1..MOST_PASSES {
            if all.missed.is_empty() {
                break;
            }
            tokio::time::sleep(BETWEEN_PASSES).await;
            pass = isolate().await?;
            all.shards.extend(each_shard(&pass.shards));
            all.missed = &all.missed & &missed_by(&pass);
        }
        Ok(all)
    }
}

struct Backups {
    repository: Repository,
    /// Newest first.
    numbers: Vec<u64>,
    /// Whether they are of this very cluster. A restored one counts its epochs anew.
    are_own: bool,
}

impl Backups {
    async fn open(client: &Client, place: &Place, number: Option<u64>, bucket: &BucketUrl) -> Result<Self> {
        let repository = place.repository().await?;
        ensure_own_backups(client, &repository, &place.0).await?;
        let newest = repository.backup(number).await?.number;
        let older = repository.numbers().await?.into_iter().rev().filter(|number| *number < newest);
        let numbers = [newest].into_iter().chain(older).collect();
        let are_own = repository.owner().await? == Source::fingerprint_of(&bucket.open()?).await?;
        Ok(Self { repository, numbers, are_own })
    }

    /// Notes for each shard how far the newest backup that has it whole does.
    async fn note_reach(&self, shards: &mut BTreeMap<ShardId, Option<BackedUp>>) -> Result<()> {
        let mut wanted = BTreeSet::from_iter(shards.keys().copied());
        for number in self.numbers.iter().filter(|_| self.are_own) {
            if wanted.is_empty() {
                break;
            }
            let backup = Source::backup(&self.repository, self.repository.backup(Some(*number)).await?);
            let whole;
            (whole, wanted) =
                shown(backup.backed_up(&wanted), || format!("Checking backup {number}")).await?;
            shards.extend(whole.into_iter().map(|(shard, reach)| (shard, Some(reach))));
        }
        Ok(())
    }
}

/// Returns the shards that no backup has whole. One that was taken after the loss lacks just those that were hit.
async fn put_back(
    client: &Client,
    bucket: &BucketUrl,
    backups: Option<&Backups>,
    mut shards: BTreeSet<ShardId>,
) -> Result<BTreeSet<ShardId>> {
    let (scratch, count) = (super::scratch_in(&std::env::temp_dir())?, Cell::new(0));
    let lost = async |shard, keys| {
        let answer = client.call(Method::POST, &["data", "lost"], json!((shard, keys))).await;
        answer.map_err(|error| Fault::Unavailable(format!("shard {shard}: {error}")))
    };
    let send = async |ObjectInfo { shard, key, name, alarm_ms, .. }, paths, remains| {
        let name = name.as_deref().map(str::to_owned);
        let object = Upload { lost_in: Some((shard, remains)), ..Upload::new(key, name, alarm_ms) };
        let sent = upload(client, object, by_suffix(paths), Default::default()).await;
        sent.map_err(|error| Fault::Unavailable(format!("object {key}: {error:#}")))?;
        count.update(|count| count + 1);
        Ok(())
    };
    let from = PutBack { cluster: &cluster_in(client, bucket).await?, folder: scratch.path(), lost, send };

    if from.cluster.has_log_buckets() {
        let mut reach = BTreeMap::from_iter(shards.iter().map(|shard| (*shard, None)));
        if let Some(backups) = backups {
            backups.note_reach(&mut reach).await?;
        }
        let done = || format!("Objects put back from log buckets that they had left: {}.", count.get());
        for url in shown(from.former_buckets(&reach), done).await? {
            println!("The log bucket {url} can't be read, so any older state there is not used.");
        }
        if count.get() > 0 {
            println!("{}", done());
        }
    }
    let Some(Backups { repository, numbers, .. }) = backups else { return Ok(BTreeSet::new()) };
    for number in numbers {
        if shards.is_empty() {
            break;
        }
        let backup = repository.backup(Some(*number)).await?;
        let taken = time(backup.started_ms);
        count.set(0);
        let done = || format!("Objects put back from backup {number}, of {taken}: {}.", count.get());
        let outcome = shown(from.backup(&Source::backup(repository, backup), &shards), done).await;
        println!("{}", done());
        let findings;
        (shards, findings) = outcome?;
        findings.iter().for_each(|finding| println!("In backup {number}, {finding}"));
    }
    Ok(shards)
}
