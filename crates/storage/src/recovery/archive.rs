//! Reads objects straight from the bucket, and writes nothing to it.
//!
//! No cluster need be running. If one is, each object is read as of some saved commit no older
//! than the start of the read, but a file that is swept meanwhile shows up as missing.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use leasehold_bucket::{BucketUrl, Buckets};
use leasehold_model::{Env, Incarnation, ObjectKey, ShardId};
use parking_lot::Mutex;

use super::{
    Assignment, EstateId, Home, Roots,
    estate::{Faults, inherit, load_indexes},
};
use crate::{
    Damage, Fault, ObjectInfo, OpenError,
    format::{Checkpoint, Epochs, FileId, Fingerprint, Framed, Manifest, Place, ShardSet},
    holdings::Holdings,
    packs::{Chain, Files, MANIFEST_COPIES, read_ahead},
    restore::{Disk, restore},
};

const RESTORES_AT_ONCE: usize = 8;

/// Something wrong in the bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    Object(Damage),
    /// An object whose only commits were lost, so that its shard is all that is known of it.
    Unnamed(ShardId, Arc<str>),
    /// No object in these shards can be served, whether or not it is known to exist.
    Shards(Vec<ShardId>, Arc<str>),
    /// One copy of a manifest is bad. If the other is sound, no object is harmed.
    Copy(Arc<str>),
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Object(damage) => damage.fmt(f),
            Self::Unnamed(shard, cause) => write!(f, "a new object in shard {shard} is lost: {cause}"),
            Self::Shards(shards, cause) => match &shards[..] {
                [shard] => write!(f, "every object in shard {shard} is damaged: {cause}"),
                _ => write!(f, "every object in {} shards is damaged: {cause}", shards.len()),
            },
            Self::Copy(cause) => write!(f, "one of two copies is damaged: {cause}"),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub shards: usize,
    pub total_shards: usize,
    pub objects: u64,
    /// The size of those objects' files.
    pub bytes: u64,
}

/// Some shards whose state is in one place: an owner's log, or an estate.
struct Portion {
    holdings: Holdings,
    faults: Faults,
}

enum Origin {
    Owner(Incarnation, Vec<Assignment>),
    Estate(EstateId, Epochs),
}

pub struct Archive {
    files: Files,
    roots: Roots,
    /// The log bucket of every owner that any roots have named.
    homes: Mutex<BTreeMap<Incarnation, BucketUrl>>,
    latest: Option<Box<LatestRoots>>,
}

type LatestRoots = dyn Fn() -> BoxFuture<'static, Result<Roots, Fault>> + Send + Sync;

/// Takes the portions one at a time, so that only one node's index is in memory.
struct Portions<'a> {
    archive: &'a Archive,
    owners: BTreeMap<Incarnation, Vec<Assignment>>,
    estates: BTreeMap<EstateId, Epochs>,
    /// Shards found to be empty.
    empty: usize,
}

impl Portions<'_> {
    fn queue(&mut self, owner: Option<Incarnation>, assignment: Assignment) {
        match owner {
            Some(owner) => self.owners.entry(owner).or_default().push(assignment),
            None => self.fall_back(assignment),
        }
    }

    /// Queues again those of `shards` that have left `owner`, and returns the others. Its log no
    /// longer names them, or is gone, which must not be taken for their never having been adopted.
    async fn still_with(
        &mut self,
        owner: Incarnation,
        shards: Vec<Assignment>,
    ) -> Result<Vec<Assignment>, Fault> {
        let Some(latest) = &self.archive.latest else { return Ok(shards) };
        let roots = latest().await?;
        self.archive.homes.lock().extend(roots.incarnations);
        let mut staying = BTreeMap::from_iter(shards.into_iter().map(|held| (held.shard, held)));
        for (now, assignment) in roots.shards {
            if staying.get(&assignment.shard).is_some_and(|held| now != Some(owner) || *held != assignment) {
                staying.remove(&assignment.shard);
                self.queue(now, assignment);
            }
        }
        Ok(staying.into_values().collect())
    }

    fn fall_back(&mut self, Assignment { shard, epoch, source }: Assignment) {
        match source {
            Some(source) => drop(self.estates.entry(source).or_default().insert(shard, epoch)),
            None => self.empty += 1,
        }
    }

    fn next_origin(&mut self) -> Option<Origin> {
        let owner = self.owners.pop_first().map(|(owner, shards)| Origin::Owner(owner, shards));
        owner.or_else(|| self.estates.pop_first().map(|(id, shards)| Origin::Estate(id, shards)))
    }

    async fn load(&mut self, origin: Origin) -> Result<Portion, Fault> {
        let files = &self.archive.files;
        let (holdings, faults) = match origin {
            Origin::Estate(id, shards) => {
                let (manifest, faults) = inherit(files, Some(&id), &shards, &ShardSet::default()).await;
                (Holdings::new(manifest), faults)
            }
            Origin::Owner(owner, shards) => {
                let home = self.archive.home(owner)?;
                let mut assigned = Epochs::from_iter(shards.iter().map(|shard| (shard.shard, shard.epoch)));
                let mut holdings = home.replay(home.current_end().await, &assigned).await?;
                let shards = self.still_with(owner, shards).await?;
                shards.iter().for_each(|shard| _ = assigned.remove(&shard.shard));
                holdings.remove(&assigned);
                let unadopted = shards.into_iter().filter(|shard| !holdings.holds(shard.shard, shard.epoch));
                unadopted.for_each(|shard| self.fall_back(shard));
                let faults;
                (holdings.manifest, faults) =
                    load_indexes(files, holdings.manifest, Faults::new(), &ShardSet::default()).await;
                (holdings, faults)
            }
        };
        Ok(Portion { holdings, faults })
    }
}

impl Portion {
    fn chain(&self, place: &Place) -> Result<Chain, Fault> {
        self.faults.get(&place.0).map_or(Ok(()), |fault| Err(Fault::clone(fault)))?;
        self.holdings.check_loss(place).map(|()| self.holdings.chain(place))
    }

    fn places(&self) -> BTreeSet<Place> {
        self.holdings.places().filter(|place| !self.faults.contains_key(&place.0)).collect()
    }

    fn describe(&self, place: Place) -> Option<ObjectInfo> {
        let epoch = *self.holdings.manifest.epochs.get(&place.0)?;
        ObjectInfo::new(place, epoch, self.holdings.chain(&place).head())
    }

    /// Damage that no known object accounts for.
    fn shard_findings(&self, places: &BTreeSet<Place>) -> Result<Vec<Finding>, Fault> {
        let mut by_cause = BTreeMap::<Arc<str>, Vec<ShardId>>::new();
        for (shard, fault) in &self.faults {
            let Fault::Damaged(cause) = &**fault else { return Err(Fault::clone(fault)) };
            by_cause.entry(cause.clone()).or_default().push(*shard);
        }
        let known = BTreeSet::from_iter(places.iter().map(|(_, key)| Fingerprint::of(key)));
        let mut findings = Vec::new();
        for loss in &self.holdings.manifest.losses {
            match loss.object {
                None => by_cause.entry(loss.cause.clone()).or_default().push(loss.shard),
                Some(object) if known.contains(&object) => {}
                Some(_) => findings.push(Finding::Unnamed(loss.shard, loss.cause.clone())),
            }
        }
        findings.extend(by_cause.into_iter().map(|(cause, shards)| Finding::Shards(shards, cause)));
        Ok(findings)
    }
}

impl Archive {
    pub fn new(env: Env, buckets: Buckets, roots: Roots) -> Self {
        let homes = Mutex::new(roots.incarnations.iter().cloned().collect());
        Self { files: Files::new(env, buckets), roots, homes, latest: None }
    }

    /// For a cluster that may be running: `latest` reads the roots again, to follow shards that move.
    #[must_use]
    pub fn following<F>(self, latest: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Roots, Fault>> + Send + 'static,
    {
        Self { latest: Some(Box::new(move || latest().boxed())), ..self }
    }

    fn home(&self, owner: Incarnation) -> Result<Home, Fault> {
        Ok(Home::new(&self.files, &self.files.buckets.named(self.homes.lock().get(&owner))?, owner))
    }

    fn portions(&self, wanted: impl Fn(ShardId) -> bool) -> Portions<'_> {
        let mut portions =
            Portions { archive: self, owners: BTreeMap::new(), estates: BTreeMap::new(), empty: 0 };
        for (owner, assignment) in self.roots.shards.iter().filter(|(_, a)| wanted(a.shard)).cloned() {
            portions.queue(owner, assignment);
        }
        portions
    }

    /// Writes the files of every wanted object as `dir/<id><suffix>`, verified, and tells `done`
    /// of each object. It fails if a shard that might hold a wanted object can't be read.
    pub async fn export(
        &self,
        wanted_shard: impl Fn(ShardId) -> bool,
        wanted: impl Fn(&ObjectKey) -> bool,
        dir: &Path,
        mut done: impl FnMut(Result<(ObjectInfo, Vec<PathBuf>), OpenError>),
    ) -> Result<(), Fault> {
        let mut portions = self.portions(wanted_shard);
        let mut unreadable = None;
        while let Some(origin) = portions.next_origin() {
            let portion = portions.load(origin).await?;
            let places = portion.places();
            unreadable = unreadable.or(portion.shard_findings(&places)?.pop());
            for place in places.into_iter().filter(|(_, key)| wanted(key)) {
                let files = async {
                    let links = portion.chain(&place)?.to_restore()?;
                    let disk = Disk::new(dir.join(place.1.id.to_string()), ());
                    Ok::<_, Fault>(restore(&self.files, &links, disk).await?.1.keep())
                };
                match (files.await, portion.describe(place)) {
                    (Ok(files), Some(object)) => done(Ok((object, files))),
                    (Ok(_), None) => {}
                    (Err(fault), _) => done(Err(fault.opening(place.1))),
                }
            }
        }
        unreadable.map_or(Ok(()), |finding| Err(Fault::Damaged(finding.to_string().into())))
    }

    /// Rebuilds every object and checks it against its checksum. The only error is an outage.
    pub async fn verify(
        &self,
        mut found: impl FnMut(Finding),
        mut advanced: impl FnMut(Progress),
    ) -> Result<Progress, Fault> {
        let mut portions = self.portions(|_| true);
        let mut progress = Progress { total_shards: self.roots.shards.len(), ..Progress::default() };
        while let Some(origin) = portions.next_origin() {
            self.check_copies(&origin).await?.into_iter().for_each(&mut found);
            let portion = portions.load(origin).await?;
            let places = portion.places();
            portion.shard_findings(&places)?.into_iter().for_each(&mut found);
            let mut chains = places.into_iter().map(|place| (place, portion.holdings.chain(&place)));
            while let batch @ [_, ..] = &read_ahead(&self.files, &mut chains).await[..] {
                let check = async |place: Place| {
                    let chain = portion.chain(&place)?;
                    restore(&self.files, &chain.to_restore()?, ()).await.map(|_| chain.head().clone())
                };
                let checks = stream::iter(batch).map(async |(place, _)| (place.1, check(*place).await));
                let mut checks = checks.buffered(RESTORES_AT_ONCE);
                while let Some((object, outcome)) = checks.next().await {
                    match outcome {
                        Ok(head) => {
                            progress.objects += u64::from(head.exists());
                            progress.bytes += head.size;
                        }
                        Err(Fault::Damaged(cause)) => found(Finding::Object(Damage { object, cause })),
                        Err(outage) => return Err(outage),
                    }
                    advanced(progress);
                }
            }
            progress.shards += portion.holdings.manifest.epochs.len() + portion.faults.len();
            progress.shards += std::mem::take(&mut portions.empty);
        }
        progress.shards += portions.empty;
        Ok(progress)
    }

    async fn check_copies(&self, origin: &Origin) -> Result<Vec<Finding>, Fault> {
        match origin {
            Origin::Estate(EstateId(id), _) => self.bad_copies::<Manifest>(id).await,
            Origin::Owner(owner, _) => {
                let home = self.home(*owner)?;
                match home.checkpoint(home.current_end().await).await {
                    Ok((Some(number), _)) => self.bad_copies::<Checkpoint>(&home.file(number)).await,
                    // Replaying reports it, with the shards that it takes down.
                    _ => Ok(Vec::new()),
                }
            }
        }
    }

    async fn bad_copies<T: Framed>(&self, id: &FileId) -> Result<Vec<Finding>, Fault> {
        let mut findings = Vec::new();
        for copy in 0..MANIFEST_COPIES {
            match self.files.read_copy::<T>(id, copy).await {
                Ok(_) => {}
                Err(Fault::Damaged(cause)) => findings.push(Finding::Copy(cause)),
                Err(outage) => return Err(outage),
            }
        }
        Ok(findings)
    }
}
