//! Reads every confirmed commit straight from the buckets, and writes nothing to them.
//!
//! No cluster need be running. If one is, each shard is read as of some saved commit no older than
//! the start of the read. That cluster trims, merges and sweeps meanwhile, so a shard with a problem
//! is read again from the newest roots. A file that those lead to is never deleted, so only a
//! problem that repeats itself is damage.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all, select},
    stream,
};
use leasehold_bucket::{Bucket, BucketUrl, Buckets};
use leasehold_model::{Env, Incarnation, ShardId, Slot};
use parking_lot::Mutex;

use super::{
    Assignment, BackedUp, Checked, EstateId, Finding, Home, Portion, Problems, Roots, SweptBy,
    estate::{Faults, inherit, load_indexes},
    traces,
};
use crate::{
    Fault,
    format::{Checkpoint, Epochs, FileId, Framed, Manifest, Reach, STATE_PREFIX, ShardSet},
    holdings::Holdings,
    packs::{Files, MANIFEST_COPIES, outage_of},
    times::OUTAGE_LOOK_EVERY,
};

/// Each holds one node's index and the tail of its log in memory.
const PORTIONS_AT_ONCE: usize = 8;
const MOST_READS: usize = 20;

/// Shards, each with its owner.
type Owned = Vec<(Option<Incarnation>, Assignment)>;

enum Origin {
    Owner(Incarnation, Vec<Assignment>),
    Estate(EstateId, Epochs),
}

impl Origin {
    fn shards(&self) -> Vec<ShardId> {
        match self {
            Self::Owner(_, shards) => shards.iter().map(|held| held.shard).collect(),
            Self::Estate(_, shards) => shards.keys().copied().collect(),
        }
    }
}

/// Sorts shards by where their state is. One with neither an owner nor a source is empty.
fn origins(shards: Owned) -> Vec<Origin> {
    let (mut owners, mut estates) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Epochs>::new());
    for (owner, held) in shards {
        match (owner, &held.source) {
            (Some(owner), _) => owners.entry(owner).or_default().push(held),
            (None, Some(source)) => {
                _ = estates.entry(source.clone()).or_default().insert(held.shard, held.epoch)
            }
            (None, None) => {}
        }
    }
    let owners = owners.into_iter().map(|(owner, shards)| Origin::Owner(owner, shards));
    owners.chain(estates.into_iter().map(|(id, shards)| Origin::Estate(id, shards))).collect()
}

pub struct Archive {
    pub(super) files: Files,
    pub(super) roots: Roots,
    /// The log bucket of every owner that any roots have named.
    homes: Mutex<BTreeMap<Incarnation, BucketUrl>>,
    /// Where the logs ended that could not be replayed.
    first_ends: Mutex<BTreeMap<Incarnation, Slot>>,
    latest: Option<Box<LatestRoots>>,
    checks_copies: bool,
}

type LatestRoots = dyn Fn() -> BoxFuture<'static, Result<Roots, Fault>> + Send + Sync;

impl Archive {
    pub fn new(env: Env, buckets: Buckets, roots: Roots) -> Self {
        let homes = Mutex::new(roots.incarnations.iter().cloned().collect());
        Self {
            files: Files::new(env, buckets),
            roots,
            homes,
            first_ends: Mutex::default(),
            latest: None,
            checks_copies: false,
        }
    }

    /// For a cluster that may be running: `latest` reads the roots again, to follow shards that move.
    #[must_use]
    pub fn following<F>(self, latest: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Roots, Fault>> + Send + 'static,
    {
        Self { latest: Some(Box::new(move || latest().boxed())), ..self }
    }

    /// Also reads the spare copy of each manifest, and reports a bad one.
    #[must_use]
    pub fn checking_copies(self) -> Self {
        Self { checks_copies: true, ..self }
    }

    /// Goes on without a log bucket that is down when it is first needed, and reports the shards that need it.
    #[must_use]
    pub fn leaving_out_unreachable(self) -> Self {
        Self { files: self.files.leaving_out_unreachable(), ..self }
    }

    pub fn shard_count(&self) -> usize {
        self.roots.shards.len()
    }

    /// For a backup: how far it has each wanted shard, unless any of it was lost by then.
    pub async fn backed_up(
        &self,
        wanted: impl Fn(ShardId) -> bool,
    ) -> Result<BTreeMap<ShardId, BackedUp>, Fault> {
        let shards = self.roots.shards.iter().filter(|(_, held)| wanted(held.shard));
        let mut copied = BTreeMap::new();
        for origin in origins(shards.cloned().collect()) {
            let Origin::Estate(EstateId(id), shards) = origin else { continue };
            let estate: Manifest = match self.files.read_manifest(&id).await {
                Err(Fault::Damaged(_)) => continue,
                estate => estate?,
            };
            copied.extend(BackedUp::all_in(&self.files, &id, &estate, &shards).await?);
        }
        Ok(copied)
    }

    /// For a backup in which every object was found sound: the packs that those were made of.
    pub async fn checked(&self) -> Result<Checked, Fault> {
        let estates = origins(self.roots.shards.clone()).into_iter().filter_map(|origin| match origin {
            Origin::Estate(EstateId(id), shards) => Some((id, shards)),
            Origin::Owner(..) => None,
        });
        let reads = stream::iter(estates).map(async |(id, shards)| {
            Ok::<_, Fault>(self.files.read_manifest::<Manifest>(&id).await?.narrowed(shards))
        });
        let (mut reads, mut checked) = (reads.buffer_unordered(PORTIONS_AT_ONCE), Checked::default());
        while let Some(estate) = reads.next().await {
            match estate {
                Ok(estate) => checked.add(&estate.layers),
                Err(fault) => drop(fault.damage()?),
            }
        }
        Ok(checked)
    }

    /// The files that show the control bucket to be older than they are. A log bucket that is down is left out, unless
    /// another was swept by a later map, for which a leader waits too.
    pub async fn later_files(&self) -> Result<Vec<Finding>, Fault> {
        let (files, control) = (&self.files, self.files.buckets.control());
        let Some(latest) = &self.latest else { return Ok(Vec::new()) };
        let list = async |url: &BucketUrl| {
            let bucket = files.buckets.open(url).ok()?;
            let (listing, mentioned) =
                futures::join!(traces::list(files, &bucket), bucket.mentioned(&files.env));
            Some((listing.ok()?, mentioned.ok().filter(|_| url != control.url()), bucket))
        };
        let listings = join_all(self.roots.buckets.iter().chain([control.url()]).map(list)).await;
        let unread = self.roots.buckets.iter().zip(&listings).find(|(_, listing)| listing.is_none());
        let read = listings.iter().flatten().filter(|_| unread.is_some());
        let swept_by = join_all(read.map(|(.., bucket)| SweptBy::read(&files.env, bucket))).await;
        // Read last, so that it is as new as any listed file.
        let roots = unless_down(&files.env, control, latest()).await??;
        let (tenures, mut findings) = (roots.tenures(), Vec::new());
        let is_outdated = roots.version.is_some_and(|version| swept_by.iter().any(|it| it.0 > version.0));
        if let Some((url, _)) = unread.filter(|_| is_outdated) {
            findings.push(Finding::Later(format!("what may be in {url}, which can't be read").into()));
        }
        for (listing, mentioned, bucket) in listings.into_iter().flatten() {
            let unknown = mentioned.into_iter().flatten().filter(|url| !roots.buckets.contains(url));
            findings.extend(unknown.map(|url| Finding::Later(format!("{STATE_PREFIX} in {url}").into())));
            let name = |stem: &str| Arc::from(format!("{stem}.* in {}", bucket.url()));
            let (ahead, _) = traces::ahead_of(files, &bucket, &listing, &tenures).await?;
            findings.extend(ahead.last().map(|file| Finding::Later(name(&file.stem()))));
            findings.extend(traces::passed_over(&listing).map(|stem| Finding::PassedOver(name(stem))));
        }
        Ok(findings)
    }

    /// Shows `visit` everything that has been confirmed in the wanted shards, a portion at a time.
    /// A shard in which `visit` finds a problem may come again, and then only that visit counts.
    ///
    /// It returns the problems that remain. The only error is an outage.
    pub async fn read_confirmed(
        &self,
        wanted: impl Fn(ShardId) -> bool,
        visit: impl AsyncFn(Portion) -> Result<Problems, Fault>,
    ) -> Result<Vec<Finding>, Fault> {
        let mut shards = Vec::from_iter(self.roots.shards.iter().filter(|(_, it)| wanted(it.shard)).cloned());
        let (mut earlier, mut remaining) = (BTreeSet::new(), Problems::new());
        for _ in 0..MOST_READS {
            let problems = self.read_once(shards, &visit).await?;
            let now = BTreeSet::from_iter(problems.iter().map(|(shard, found)| (*shard, found.to_string())));
            let new = now.difference(&earlier).filter(|_| self.latest.is_some());
            let again = ShardSet::from_iter(new.map(|(shard, _)| *shard));
            remaining.extend(problems.into_iter().filter(|(shard, _)| !again.contains(*shard)));
            if again.is_empty() {
                return Ok(gathered(&self.files, remaining));
            }
            shards = self.latest_shards().await?.unwrap_or_default();
            shards.retain(|(_, held)| again.contains(held.shard));
            earlier = now;
        }
        Err(Fault::Unavailable(
            "the cluster replaces its files faster than they can be read from here".into(),
        ))
    }

    async fn read_once(
        &self,
        mut shards: Owned,
        visit: &impl AsyncFn(Portion) -> Result<Problems, Fault>,
    ) -> Result<Problems, Fault> {
        let mut problems = Problems::new();
        while !shards.is_empty() {
            let visits = stream::iter(origins(std::mem::take(&mut shards))).map(async |origin| {
                let bucket = match &origin {
                    Origin::Owner(owner, _) => self.files.buckets.named(self.homes.lock().get(owner))?,
                    Origin::Estate(id, _) => self.files.buckets.named(id.0.bucket.as_ref())?,
                };
                if let Err(fault) = self.files.require_reachable(&bucket).await.map_err(Arc::new) {
                    let faults = origin.shards().into_iter().map(|shard| (shard, fault.clone())).collect();
                    let barred = Portion::new(&self.files, Holdings::default(), faults)?;
                    return Ok((visit(barred).await?, Owned::new()));
                }
                let load =
                    async { Ok::<_, Fault>((self.check_copies(&origin).await?, self.load(origin).await?)) };
                let (mut found, (portion, elsewhere)) = unless_down(&self.files.env, &bucket, load).await??;
                found.extend(visit(portion).await?);
                Ok::<_, Fault>((found, elsewhere))
            });
            let mut visits = visits.buffer_unordered(PORTIONS_AT_ONCE);
            while let Some((found, elsewhere)) = visits.next().await.transpose()? {
                problems.extend(found);
                shards.extend(elsewhere);
            }
        }
        Ok(problems)
    }

    async fn latest_shards(&self) -> Result<Option<Owned>, Fault> {
        let Some(latest) = &self.latest else { return Ok(None) };
        let roots = unless_down(&self.files.env, self.files.buckets.control(), latest()).await??;
        self.homes.lock().extend(roots.incarnations);
        Ok(Some(roots.shards))
    }

    fn home(&self, owner: Incarnation) -> Result<Home, Fault> {
        Ok(Home::new(&self.files, &self.files.buckets.named(self.homes.lock().get(&owner))?, owner))
    }

    /// What the origin holds, and apart those of its shards whose state turns out to be elsewhere.
    async fn load(&self, origin: Origin) -> Result<(Portion, Owned), Fault> {
        let (files, none) = (&self.files, ShardSet::default());
        match origin {
            Origin::Estate(id, shards) => {
                let (manifest, faults, _) = inherit(files, Some(&id), &shards, &none).await;
                let mut holdings = Holdings::new(manifest);
                let vacant = self.roots.shards.iter().filter(|(owner, _)| owner.is_none());
                if vacant.filter(|(_, it)| shards.get(&it.shard) == Some(&it.epoch)).count() == shards.len() {
                    holdings.reached = Reach::ALL;
                }
                Ok((Portion::new(files, holdings, faults)?, Owned::new()))
            }
            Origin::Owner(owner, shards) => {
                let (mut holdings, elsewhere) = self.confirmed_by(owner, shards).await?;
                let faults;
                (holdings.manifest, faults) =
                    load_indexes(files, holdings.manifest, Faults::new(), &none).await;
                Ok((Portion::new(files, holdings, faults)?, elsewhere))
            }
        }
    }

    /// Everything that an owner, which may be live, has confirmed. Nothing else here reads a log's commits.
    async fn confirmed_by(
        &self,
        owner: Incarnation,
        shards: Vec<Assignment>,
    ) -> Result<(Holdings, Owned), Fault> {
        let home = self.home(owner)?;
        let mut assigned = Epochs::from_iter(shards.iter().map(|held| (held.shard, held.epoch)));
        let reported = self.roots.needed_slots.get(&owner).copied().unwrap_or_default();
        let mut holdings = home.replay(reported, &assigned).await?;
        if self.latest.is_some() && !holdings.manifest.losses.is_empty() {
            holdings = self.folded_since(&home, reported, &assigned).await?.unwrap_or(holdings);
        }

        // A log that no longer names a shard that has left must not pass for one that never adopted it.
        let mut staying = BTreeMap::from_iter(shards.into_iter().map(|held| (held.shard, held)));
        let mut elsewhere = self.latest_shards().await?.unwrap_or_default();
        elsewhere.retain(|(now_with, now)| {
            staying.get(&now.shard).is_some_and(|held| *now_with != Some(owner) || held != now)
        });
        elsewhere.iter().for_each(|(_, gone)| drop(staying.remove(&gone.shard)));
        assigned.retain(|shard, _| !staying.contains_key(shard));
        holdings.remove(&assigned);

        let unadopted = staying.into_values().filter(|held| !holdings.holds(held.shard, held.epoch));
        elsewhere.extend(unadopted.map(|held| (None, held)));
        Ok((holdings, elsewhere))
    }

    /// From far away a busy log's tail is always trimmed before it has been read. A checkpoint that has passed
    /// where the log once ended was begun after this reader, and so needs no tail.
    async fn folded_since(
        &self,
        home: &Home,
        reported: Slot,
        assigned: &Epochs,
    ) -> Result<Option<Holdings>, Fault> {
        let seen = self.first_ends.lock().get(&home.incarnation).copied();
        let end = match seen {
            Some(end) => end,
            None => home.log.clone().reaching(reported).current_end().await,
        };
        self.first_ends.lock().insert(home.incarnation, end);
        let read = async {
            let Some(number) = home.recent_pointer().await? else { return Ok(None) };
            let Checkpoint { manifest, replay_from, .. } =
                self.files.read_manifest(&home.file(number)).await?;
            let held = Holdings::new(manifest.clone()).held(assigned.clone());
            let mut holdings = Holdings::new(manifest.narrowed(held));
            holdings.reached = Reach { checkpoint: Some(number), slots: replay_from };
            Ok((replay_from > end).then_some(holdings))
        };
        read.await.or_else(|fault: Fault| fault.damage().map(|_| None))
    }

    async fn check_copies(&self, origin: &Origin) -> Result<Problems, Fault> {
        let (shard, causes) = match origin {
            _ if !self.checks_copies => return Ok(Problems::new()),
            Origin::Estate(EstateId(id), shards) => {
                (shards.keys().next().copied(), self.bad_copies::<Manifest>(id).await?)
            }
            Origin::Owner(owner, shards) => {
                let home = self.home(*owner)?;
                // Replaying reports a failure, with the shards that it takes down.
                let Ok((Some(number), _)) = home.checkpoint(home.log.current_end().await).await else {
                    return Ok(Problems::new());
                };
                (
                    shards.first().map(|held| held.shard),
                    self.bad_copies::<Checkpoint>(&home.file(number)).await?,
                )
            }
        };
        Ok(causes.into_iter().filter_map(|cause| Some((shard?, Finding::Copy(cause)))).collect())
    }

    async fn bad_copies<T: Framed>(&self, id: &FileId) -> Result<Vec<Arc<str>>, Fault> {
        let mut causes = Vec::new();
        for copy in 0..MANIFEST_COPIES {
            if let Err(fault) = self.files.read_copy::<T>(id, copy).await {
                causes.push(fault.damage()?);
            }
        }
        Ok(causes)
    }
}

/// Makes one finding of all the shards that one cause takes down.
fn gathered(files: &Files, problems: Problems) -> Vec<Finding> {
    let (mut findings, mut by_cause) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for (_, finding) in problems {
        match finding {
            Finding::Shards(shards, cause) => by_cause.entry(cause).or_default().extend(shards),
            other => findings.push(other),
        }
    }
    findings.extend(by_cause.into_iter().map(|(cause, hit)| {
        let finding = if files.is_left_out(&cause) { Finding::LeftOut } else { Finding::Shards };
        finding(Vec::from_iter(hit), cause)
    }));
    findings
}

/// Logs wait out any outage of their bucket, which is no way for a command to report one.
pub async fn unless_down<T>(env: &Env, bucket: &Bucket, work: impl Future<Output = T>) -> Result<T, Fault> {
    let outage = async {
        loop {
            env.sleep(OUTAGE_LOOK_EVERY).await;
            if let Some(cause) = outage_of(env, bucket).await {
                return Err(Fault::Unavailable(cause));
            }
        }
    };
    select(pin!(work.map(Ok)), pin!(outage)).await.factor_first().0
}
