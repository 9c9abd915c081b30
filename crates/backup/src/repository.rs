//! A bucket or folder that holds one cluster's backups, numbered from 1.
//!
//! | Key | Holds |
//! | --- | --- |
//! | `identity` | Text that says what the place is |
//! | `owner` | Which cluster's backups these are. The first run creates it |
//! | `runs/<number>` | Creating it claims the number. A run lists its files there for a successor, and none once it has finished |
//! | `backups/<number>` | A [`Backup`], written last; or nothing, if the run was abandoned or pruned |
//! | `files/<number>/<key>` | A file that this run wrote, which later backups may share |
//!
//! A run first fills the empty `backups/` slots of the runs before it, so none of those can finish
//! later. That is what makes pruning safe:
//!
//! 1. Run 7 decides to share a file of backup 6, and is paused.
//! 2. Run 8 finishes, and prunes backup 6 with that file.
//! 3. Run 7 wakes, finds its slot taken, and fails.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, identity::Keyring};
use leasehold_coordinator::Seed;
use leasehold_model::{
    Format,
    catalog::{Edit, Tenant},
    record::Record,
};
use serde::{Deserialize, Serialize};

use crate::{SECRET_CHECK, lineage::Lineage, patiently, rot::Rot};

const MARK: &[u8] =
    b"Leasehold's backups are kept here. `leasehold restore` makes a cluster's bucket of one.\n";
const OWNER: &str = "owner";
const RUNS: &str = "runs/";
const BACKUPS: &str = "backups/";
const FILES: &str = "files/";

/// Where a backup's file lies, and what it must hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Kept {
    pub run: u64,
    pub size: u64,
    /// XXH3-64.
    pub checksum: u64,
}

impl Kept {
    pub fn key(&self, key: &str) -> String {
        format!("{FILES}{:010}/{key}", self.run)
    }
}

/// By the key that each has in a cluster's bucket.
pub(crate) type Index = BTreeMap<String, Kept>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Backup {
    pub number: u64,
    /// It has every write that was confirmed before this time.
    pub started_ms: u64,
    /// What was already damaged in the cluster's buckets, or out of reach.
    pub problems: Vec<String>,
    pub(crate) seed: Seed,
    pub(crate) files: Index,
    /// The cluster's. Its files may hold anything that this allows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) format: Option<Format>,
    /// Damage to data of no tenant, while that could be what release 0.4.0 has half erased.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<String>,
    /// Release 0.4.0 kept none, nor does a run whose log bucket went down just as it ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) lineage: Option<Lineage>,
}

impl Record for Backup {
    const MAGIC: [u8; 4] = *b"LHbk";

    fn format(&self) -> Format {
        let tokens = self.seed.catalog.tokens().map(|token| token.format());
        tokens.fold(self.format.map_or(Format::FIRST, |format| format.min(Format::NEWEST)), Format::max)
    }
}

impl Backup {
    /// Whether it is known to have all that the cluster had.
    pub(crate) fn is_sound(&self) -> bool {
        self.problems.is_empty() && self.doubts.is_empty()
    }

    /// Makes it open with the secret that the cluster had by then, since its own may have been thrown away.
    pub fn take_keyring_of(&mut self, later: &Self) {
        let keyring = later.files.iter().filter(|(key, _)| key.starts_with(Keyring::FOLDER));
        self.files.extend(keyring.map(|(key, file)| (key.clone(), *file)));
    }

    /// Leaves out tenants' and operators' tokens, any of which may have been revoked since. Returns how many there were.
    pub fn drop_tokens(&mut self) -> usize {
        let hashes = Vec::from_iter(self.seed.catalog.tokens().map(|token| token.hash));
        hashes.iter().for_each(|hash| self.seed.catalog.apply(Edit::DeleteToken(*hash)));
        hashes.len()
    }

    /// Says whether every tenant is to be restored [for a drill](Tenant::is_drill), or none.
    pub fn set_drill(&mut self, is_drill: bool) {
        let tenants =
            Vec::from_iter(self.seed.catalog.tenants().map(|it| Tenant { is_drill, ..Tenant::clone(it) }));
        tenants.into_iter().for_each(|tenant| self.seed.catalog.apply(Edit::PutTenant(tenant)));
    }

    /// Suspends the tenants that were deleted or suspended by the time of a `later` backup, and gives their names.
    pub fn suspend_stopped_tenants(&mut self, later: &Self) -> Vec<String> {
        let is_stopped = |id| later.seed.catalog.tenant(id).is_none_or(|tenant| tenant.suspended);
        let stopped = self.seed.catalog.tenants().filter(|it| !it.suspended && is_stopped(it.id));
        let stopped = Vec::from_iter(stopped.map(|it| Tenant { suspended: true, ..Tenant::clone(it) }));
        stopped.iter().for_each(|tenant| self.seed.catalog.apply(Edit::PutTenant(tenant.clone())));
        stopped.into_iter().map(|tenant| tenant.name).collect()
    }

    /// Counting the files that it shares with others.
    pub fn size(&self) -> u64 {
        self.files.values().fold(0, |sum, file| sum.saturating_add(file.size))
    }
}

/// The files of a run that has not finished.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unfinished(pub Index);

impl Record for Unfinished {
    const MAGIC: [u8; 4] = *b"LHbu";
}

/// A run that has begun.
pub(crate) struct Run {
    pub number: u64,
    /// The newest backup, if it can be read.
    pub earlier: Option<Backup>,
    /// What runs since then had copied when they were cut short.
    pub salvaged: Index,
}

#[derive(Default)]
pub struct Pruned {
    pub deleted: usize,
    /// The backups that were old enough to go, but from which none that is kept is known to descend.
    pub spared: Vec<u64>,
    /// Those whose records the store fails to give. It may yet, so every file that they could share stays.
    pub rotten: Vec<u64>,
}

/// The backups that stay.
#[derive(Default)]
struct Keeping {
    files: BTreeSet<String>,
    /// Of the sound ones. One that lacks a region, say, must not push out the last that have it.
    lineages: Vec<Option<Lineage>>,
}

impl Keeping {
    fn add(&mut self, backup: Backup) {
        self.files.extend(backup.files.iter().map(|(key, file)| file.key(key)));
        self.lineages.extend(backup.is_sound().then_some(backup.lineage));
    }

    fn descends_from(&self, backup: &Backup) -> bool {
        backup
            .lineage
            .as_ref()
            .is_some_and(|then| self.lineages.iter().flatten().any(|now| now.follows(then)))
    }
}

#[derive(Clone)]
pub struct Repository {
    pub(crate) bucket: Bucket,
    /// Only while a backup is taken, which can copy a file again.
    pub(crate) rot: Option<Rot>,
}

fn slot(number: u64) -> String {
    format!("{BACKUPS}{number:010}")
}

fn claim(number: u64) -> String {
    format!("{RUNS}{number:010}")
}

fn number_of(key: &str) -> Option<u64> {
    key.split('/').nth(1)?.parse().ok()
}

impl Repository {
    pub async fn open(bucket: Bucket) -> Result<Self> {
        match bucket.get(SECRET_CHECK).await {
            Ok(mark) if mark == MARK => Ok(Self { bucket, rot: None }),
            Ok(_) => bail!("{} is a cluster's bucket, not a place for backups", bucket.url()),
            Err(BucketError::NotFound) => bail!("`leasehold backup` has never written to {}", bucket.url()),
            Err(outage) => Err(outage).with_context(|| format!("cannot read {}", bucket.url())),
        }
    }

    /// Opens it, or makes one of an empty place.
    pub async fn create(bucket: Bucket) -> Result<Self> {
        let url = bucket.url();
        if let Err(BucketError::NotFound) = bucket.get(SECRET_CHECK).await {
            let others = bucket.list("").await.with_context(|| format!("cannot list {url}"))?;
            ensure!(others.is_empty(), "{url} has other files; backups need a folder or prefix of their own");
            match bucket.create(SECRET_CHECK, MARK.into()).await {
                Ok(()) | Err(BucketError::Exists) => {}
                Err(error) => return Err(error).with_context(|| format!("cannot write to {url}")),
            }
        }
        Self::open(bucket).await
    }

    /// The numbers that a listing shows to have backups, oldest first.
    pub async fn numbers(&self) -> Result<Vec<u64>> {
        let slots = patiently(|| self.bucket.list(BACKUPS)).await?;
        Ok(slots.iter().filter(|file| file.size > 0).filter_map(|file| number_of(&file.key)).collect())
    }

    /// That backup, or else the newest.
    pub async fn backup(&self, number: Option<u64>) -> Result<Backup> {
        let url = self.bucket.url();
        if let Some(number) = number {
            let backup = self.read(number).await?;
            return backup
                .with_context(|| format!("{url} has no backup {number}; `leasehold backups` lists them"));
        }
        let listed = self.numbers().await?.pop().unwrap_or(0);
        for number in (1..=self.last_run().await?.max(listed)).rev() {
            if let Some(backup) = self.read(number).await? {
                return Ok(backup);
            }
            ensure!(
                number != listed && !self.has_finished(number).await?,
                "backup {number} was finished, but {url} does not give its record; try again, or name another with --number"
            );
        }
        bail!("{url} has no finished backup")
    }

    /// By the run's own word, since a record that is not found looks like a run that is under way.
    async fn has_finished(&self, number: u64) -> Result<bool> {
        let key = claim(number);
        let note = patiently(|| self.bucket.get(&key)).await.with_context(|| key.clone())?;
        Ok(Unfinished::decode(&note).is_ok_and(|Unfinished(files)| files.is_empty()))
    }

    async fn read(&self, number: u64) -> Result<Option<Backup>> {
        let key = slot(number);
        match patiently(|| self.bucket.get(&key)).await {
            Ok(bytes) if bytes.is_empty() => Ok(None),
            Err(BucketError::NotFound) => Ok(None),
            bytes => {
                Ok(Some(Backup::decode(&bytes?).with_context(|| format!("cannot read backup {number}"))?))
            }
        }
    }

    /// What is in a slot, or `None` if that is rotten.
    async fn record(&self, key: &str) -> Result<Option<Bytes>, BucketError> {
        let rot = self.rot.clone().unwrap_or_default();
        match patiently(|| rot.read(&self.bucket, key, self.bucket.get(key))).await {
            Err(_) if rot.has(key) => Ok(None),
            record => record.map(Some),
        }
    }

    /// The backup of a run that has ended.
    pub(crate) async fn unless_damaged(&self, number: u64) -> Result<Option<Backup>> {
        let key = slot(number);
        Ok(self.record(&key).await.with_context(|| key.clone())?.and_then(|it| Backup::decode(&it).ok()))
    }

    /// A listing may lag, so this looks past its end.
    async fn last_run(&self) -> Result<u64> {
        let listed = patiently(|| self.bucket.list(RUNS)).await?;
        let mut last = listed.iter().filter_map(|file| number_of(&file.key)).max().unwrap_or(0);
        loop {
            let next = claim(last + 1);
            match patiently(|| self.bucket.get(&next)).await {
                Err(BucketError::NotFound) => return Ok(last),
                found => last += found.map(|_| 1)?,
            }
        }
    }

    /// Whether the key was free.
    async fn fill(&self, key: &str, content: Bytes) -> Result<bool> {
        match patiently(|| self.bucket.create(key, content.clone())).await {
            Err(BucketError::Exists) => Ok(false),
            created => Ok(created.map(|()| true)?),
        }
    }

    /// The fingerprint of the cluster whose backups these are.
    pub async fn owner(&self) -> Result<String> {
        let owner = patiently(|| self.bucket.get(OWNER)).await;
        let owner =
            owner.with_context(|| format!("cannot read the file `{OWNER}` in {}", self.bucket.url()))?;
        Ok(String::from_utf8_lossy(&owner).trim_end().to_owned())
    }

    /// Refuses any cluster but the first, whose backups another would prune.
    pub(crate) async fn admit(&self, fingerprint: &str) -> Result<()> {
        self.fill(OWNER, format!("{fingerprint}\n").into()).await?;
        ensure!(
            self.owner().await? == fingerprint,
            "{} has the backups of another cluster; a restored cluster too needs a place of its own",
            self.bucket.url()
        );
        Ok(())
    }

    /// Claims a number and ends the runs before it.
    pub(crate) async fn begin(&self) -> Result<Run> {
        let mut run = Run { number: self.last_run().await? + 1, earlier: None, salvaged: Index::new() };
        while !self.fill(&claim(run.number), Bytes::new()).await? {
            run.number += 1;
        }
        for earlier in (1..run.number).rev() {
            let (slot, claim) = (slot(earlier), claim(earlier));
            self.fill(&slot, Bytes::new()).await?;
            let Some(record) = self.record(&slot).await.with_context(|| slot.clone())? else { break };
            if !record.is_empty() {
                run.earlier = Backup::decode(&record).ok();
                break;
            }
            if let Ok(Ok(Unfinished(files))) = self.bucket.get(&claim).await.map(|it| Unfinished::decode(&it))
            {
                run.salvaged.extend(files);
            }
        }
        Ok(run)
    }

    /// Lets a later run share these files if this one is cut short. A failure only costs that.
    pub(crate) async fn note(&self, number: u64, files: Index) {
        drop(self.bucket.put(&claim(number), Unfinished(files).encode()).await);
    }

    pub(crate) async fn finish(&self, backup: &Backup) -> Result<()> {
        let (key, record) = (slot(backup.number), backup.encode());
        // A refusal may be of this record's own first attempt.
        self.fill(&key, record.clone()).await?;
        let stored = patiently(|| self.bucket.get(&key)).await?;
        ensure!(
            stored == record,
            "another backup to {} began meanwhile, which ended this one",
            self.bucket.url()
        );
        let (key, finished) = (claim(backup.number), Unfinished(Index::new()).encode());
        Ok(patiently(|| self.bucket.put(&key, finished.clone())).await?)
    }

    /// Keeps so many sound backups, from `newest` down, with any others between them. It deletes the older ones from which
    /// a kept one descends, and the files that no kept one needs.
    ///
    /// Later runs share older files only by way of `newest`. If one has pruned that already, nothing here
    /// says which files they need, and the work is left to them.
    pub(crate) async fn prune(&self, newest: u64, keep: u64) -> Result<Pruned> {
        let (mut keeping, mut oldest, mut pruned) = (Keeping::default(), newest + 1, Pruned::default());
        while (keeping.lineages.len() as u64) < keep && oldest > 1 {
            oldest -= 1;
            // Every earlier slot is filled, so one that seems to be missing must not pass for empty.
            let key = slot(oldest);
            let Some(record) = self.record(&key).await.with_context(|| key.clone())? else {
                pruned.rotten.push(oldest);
                continue;
            };
            if !record.is_empty() {
                keeping.add(Backup::decode(&record).with_context(|| format!("cannot read backup {oldest}"))?);
            } else if oldest == newest {
                return Ok(pruned);
            }
        }
        // A listing may leave out one that must be spared, but a slot that it shows to be empty stays so.
        let listed = patiently(|| self.bucket.list(BACKUPS)).await?;
        let sizes = BTreeMap::from_iter(listed.into_iter().map(|file| (file.key, file.size)));
        for number in (1..oldest).rev().filter(|number| sizes.get(&slot(*number)) != Some(&0)) {
            let key = slot(number);
            let record = match self.record(&key).await {
                Err(BucketError::NotFound) if !sizes.contains_key(&key) => continue,
                record => record.with_context(|| key.clone())?,
            };
            let Some(record) = record else {
                pruned.rotten.push(number);
                continue;
            };
            match Backup::decode(&record) {
                Ok(backup) if !keeping.descends_from(&backup) => {
                    pruned.spared.push(backup.number);
                    keeping.add(backup);
                }
                _ if record.is_empty() => {}
                // Nothing can be restored from a damaged record.
                _ => pruned.deleted += patiently(|| self.bucket.put(&key, Bytes::new())).await.map(|()| 1)?,
            }
        }
        let runs = pruned.rotten.first().map_or(0, |newest| newest + 1)..=newest;
        let is_garbage = |key: &String| {
            number_of(key).is_some_and(|run| runs.contains(&run)) && !keeping.files.contains(key)
        };
        let garbage = Vec::from_iter(self.sizes().await?.into_keys().filter(is_garbage));
        for keys in garbage.chunks(1000) {
            patiently(|| self.bucket.delete(keys.to_vec())).await?;
        }
        Ok(pruned)
    }

    /// The size of each file that a listing shows.
    pub(crate) async fn sizes(&self) -> Result<BTreeMap<String, u64>> {
        Ok(patiently(|| self.bucket.list(FILES))
            .await?
            .into_iter()
            .map(|file| (file.key, file.size))
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn backup(number: u64, files: &[(&str, u64)]) -> Backup {
        let files =
            files.iter().map(|(key, run)| (key.to_string(), Kept { run: *run, size: 1, checksum: 0 }));
        Backup {
            number,
            started_ms: 5,
            problems: Vec::new(),
            seed: Seed::default(),
            files: files.collect(),
            format: None,
            doubts: Vec::new(),
            lineage: Some(Lineage::default()),
        }
    }

    async fn take(repository: &Repository, files: &[(&str, u64)]) {
        let backup = backup(repository.begin().await.unwrap().number, files);
        for (key, file) in backup.files.iter().filter(|(_, file)| file.run == backup.number) {
            repository.bucket.put(&file.key(key), "x".into()).await.unwrap();
        }
        repository.finish(&backup).await.unwrap();
    }

    #[tokio::test]
    async fn a_paused_run_cannot_finish_with_files_that_a_later_one_pruned() {
        let repository = Repository::create(Bucket::in_memory()).await.unwrap();
        take(&repository, &[("old", 1), ("shared", 1)]).await;
        let paused = repository.begin().await.unwrap().number;
        take(&repository, &[("shared", 1), ("new", 3)]).await;
        assert_eq!(repository.prune(3, 1).await.unwrap().deleted, 1);
        let left = Vec::from_iter(repository.sizes().await.unwrap().into_keys());
        assert_eq!(left, ["files/0000000001/shared", "files/0000000003/new"]);
        assert!(repository.finish(&backup(paused, &[("old", 1)])).await.is_err());
        assert_eq!(repository.numbers().await.unwrap(), [3]);
    }

    #[tokio::test]
    async fn backups_that_lack_something_do_not_count_among_those_to_keep() {
        let repository = Repository::create(Bucket::in_memory()).await.unwrap();
        for is_whole in [true, true, false, false, true] {
            let mut backup = backup(repository.begin().await.unwrap().number, &[]);
            backup.problems.extend((!is_whole).then(|| "a region is left out".into()));
            repository.finish(&backup).await.unwrap();
        }
        repository.prune(5, 2).await.unwrap();
        assert_eq!(repository.numbers().await.unwrap(), [2, 3, 4, 5]);
    }

    #[tokio::test]
    async fn a_backup_that_has_no_lineage_is_kept_until_its_record_is_emptied() {
        let repository = Repository::create(Bucket::in_memory()).await.unwrap();
        let old = Backup { lineage: None, ..backup(repository.begin().await.unwrap().number, &[("old", 1)]) };
        repository.bucket.put(&old.files["old"].key("old"), "x".into()).await.unwrap();
        repository.finish(&old).await.unwrap();
        take(&repository, &[("second", 2)]).await;
        take(&repository, &[("third", 3)]).await;
        let Pruned { deleted, spared, .. } = repository.prune(3, 1).await.unwrap();
        assert_eq!((deleted, spared, repository.sizes().await.unwrap().len()), (1, vec![1], 2));
        repository.bucket.put(&slot(1), Bytes::new()).await.unwrap();
        assert!(repository.prune(3, 1).await.unwrap().spared.is_empty());
        assert_eq!(repository.sizes().await.unwrap().len(), 1);
    }

    #[tokio::test]
    async fn a_run_that_prunes_late_leaves_what_a_later_backup_shares() {
        let repository = Repository::create(Bucket::in_memory()).await.unwrap();
        take(&repository, &[("old", 1), ("shared", 1)]).await;
        take(&repository, &[("shared", 1), ("new", 2)]).await;
        for newest in [2, 1] {
            repository.prune(newest, 1).await.unwrap();
        }
        let left = Vec::from_iter(repository.sizes().await.unwrap().into_keys());
        assert_eq!(left, ["files/0000000001/shared", "files/0000000002/new"]);
    }

    #[tokio::test]
    async fn a_run_is_offered_what_those_since_the_last_backup_had_copied() {
        let repository = Repository::create(Bucket::in_memory()).await.unwrap();
        for (number, key) in [(1, "prunable"), (3, "first"), (4, "second")] {
            if number == 3 {
                take(&repository, &[("kept", 2)]).await;
            }
            assert_eq!(repository.begin().await.unwrap().number, number);
            repository.note(number, backup(number, &[(key, number)]).files).await;
        }
        let Run { earlier, salvaged, .. } = repository.begin().await.unwrap();
        assert_eq!(earlier.unwrap().number, 2);
        assert_eq!(Vec::from_iter(salvaged.into_keys()), ["first", "second"]);
    }

    #[tokio::test]
    async fn the_newest_backup_is_not_passed_over_while_it_seems_missing() {
        let repository = Repository::create(Bucket::in_memory()).await.unwrap();
        take(&repository, &[("first", 1)]).await;
        take(&repository, &[("second", 2)]).await;
        let under_way = repository.begin().await.unwrap().number;
        repository.note(under_way, backup(3, &[("third", 3)]).files).await;
        assert_eq!(repository.backup(None).await.unwrap().number, 2);

        repository.bucket.delete(vec![slot(2)]).await.unwrap();
        let refusal = repository.backup(None).await.err().unwrap().to_string();
        assert!(refusal.contains("backup 2 was finished"), "{refusal}");
        assert_eq!(repository.backup(Some(1)).await.unwrap().number, 1);
    }

    #[tokio::test]
    async fn nothing_is_pruned_while_a_kept_backup_seems_missing() {
        let repository = Repository::create(Bucket::in_memory()).await.unwrap();
        take(&repository, &[("first", 1)]).await;
        take(&repository, &[("second", 2)]).await;
        repository.bucket.delete(vec![slot(1)]).await.unwrap();
        assert!(repository.prune(2, 2).await.is_err());
        assert_eq!(repository.sizes().await.unwrap().len(), 2);
    }
}
