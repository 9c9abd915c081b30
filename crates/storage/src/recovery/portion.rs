//! The saved state of some shards, as an [`Archive`](super::Archive) found it, and what can be done
//! with it: check it, or write it out as files.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::PathBuf,
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use leasehold_bucket::BucketUrl;
use leasehold_model::{Epoch, Kind, ObjectKey, ShardId};

use super::{Checked, estate::Faults};
use crate::{
    Damage, Fault, ObjectInfo,
    format::{Fingerprint, Loss, Place, ShardSet, promise},
    holdings::{Holdings, Remains},
    packs::{Chain, Files, LostBlock, Places, Trail, Walk, read_ahead},
    restore::{Disk, PROMISE, restore},
};

const RESTORES_AT_ONCE: usize = 8;

/// Something wrong in the bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    Object(Damage),
    /// An object whose only commits were lost, so that its shard is all that is known of it.
    Unnamed(ShardId, Arc<str>),
    /// A damaged index block had the ids of this many objects, some of which may be known from other packs.
    Entries(ShardId, usize, Arc<str>),
    /// No object in these shards can be served, whether or not it is known to exist.
    Shards(Vec<ShardId>, Arc<str>),
    /// These shards need a log bucket that is down.
    LeftOut(Vec<ShardId>, Arc<str>),
    /// One copy of a manifest is bad. If the other is sound, no object is harmed.
    Copy(Arc<str>),
    /// A part of a pack could not be copied. Objects that need it have findings of their own.
    Part(Arc<str>),
    /// These files show that shards have moved since the control bucket's state.
    Later(Arc<str>),
    /// The same, but the cluster has gone on without them.
    PassedOver(Arc<str>),
}

/// Findings, each with the shard that would have to be read to see it again.
pub type Problems = Vec<(ShardId, Finding)>;

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Object(damage) => damage.fmt(f),
            Self::Unnamed(shard, cause) => write!(f, "a new object in shard {shard} is lost: {cause}"),
            Self::Entries(shard, count, cause) => {
                write!(f, "up to {count} objects in shard {shard} are damaged: {cause}")
            }
            Self::Shards(shards, cause) => match &shards[..] {
                [shard] => write!(f, "every object in shard {shard} is damaged: {cause}"),
                _ => write!(f, "every object in {} shards is damaged: {cause}", shards.len()),
            },
            Self::LeftOut(shards, cause) => write!(f, "{} shards are left out: {cause}", shards.len()),
            Self::Copy(cause) => write!(f, "one of two copies is damaged: {cause}"),
            Self::Part(cause) => write!(f, "a part of a pack is left out: {cause}"),
            Self::Later(files) => write!(
                f,
                "the control bucket is older than {files}, so objects may read old or empty here until the cluster \
                 has started and followed those files"
            ),
            Self::PassedOver(files) => write!(
                f,
                "the cluster has gone on from a control bucket that was older than {files}, and lacks the writes \
                 that those lead to; nothing is swept until you delete them"
            ),
        }
    }
}

impl Fault {
    /// The cause of damage. An outage stays an error.
    pub fn damage(self) -> Result<Arc<str>, Self> {
        match self {
            Self::Damaged(cause) => Ok(cause),
            outage => Err(outage),
        }
    }

    /// Damage as the problem of one object. An outage stays an error.
    pub fn of_object(self, shard: ShardId, object: ObjectKey) -> Result<(ShardId, Finding), Self> {
        Ok((shard, Finding::Object(Damage { object, cause: self.damage()? })))
    }
}

pub struct Portion {
    pub(super) files: Files,
    pub(super) holdings: Holdings,
    /// In a copy, what it lacks.
    pub(super) left_out: Problems,
    passed_over: Option<PassedOver>,
}

struct PassedOver {
    /// For each layer.
    shards: Vec<ShardSet>,
    kinds: fn(Kind) -> bool,
}

impl Portion {
    pub(super) fn new(files: &Files, holdings: Holdings, faults: Faults) -> Result<Self, Fault> {
        let mut portion =
            Self { files: files.clone(), holdings, left_out: Problems::new(), passed_over: None };
        let causes = faults.iter().map(|(shard, fault)| Ok((*shard, Fault::clone(fault).damage()?)));
        portion.bar(causes.collect::<Result<_, Fault>>()?);
        Ok(portion)
    }

    /// Records that nothing of these shards can be read.
    pub(super) fn bar(&mut self, causes: BTreeMap<ShardId, Arc<str>>) {
        let shards = BTreeMap::from_iter(causes.keys().map(|shard| (*shard, Epoch::default())));
        self.holdings.remove(&shards);
        let manifest = &mut self.holdings.manifest;
        manifest.epochs.extend(shards);
        manifest.losses.extend(causes.into_iter().map(|(shard, cause)| Loss { shard, object: None, cause }));
        manifest.losses.sort_by_key(|loss| loss.shard);
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.holdings.manifest.epochs.keys().copied()
    }

    /// The log buckets in which its packs lie.
    pub fn log_buckets(&self) -> impl Iterator<Item = BucketUrl> {
        self.holdings.manifest.layers.iter().filter_map(|layer| layer.pack.id.bucket.clone())
    }

    /// Leaves out the objects of these `kinds` whose whole history lies in packs that have been checked.
    #[must_use]
    pub fn passing_over(self, checked: &Checked, kinds: fn(Kind) -> bool) -> Self {
        Self {
            passed_over: Some(PassedOver { shards: checked.within(&self.holdings.manifest), kinds }),
            ..self
        }
    }

    fn places(&self) -> Places {
        let layers = &self.holdings.manifest.layers;
        let Some(PassedOver { shards, kinds }) = &self.passed_over else {
            return self.holdings.places(Walk::new(&self.files, layers));
        };
        let (mut walk, kinds) = (Walk::new(&self.files, &[]), *kinds);
        for (layer, checked) in layers.iter().zip(shards.clone()) {
            walk.add(layer, move |shard, kind| !(checked.contains(shard) && kinds(kind)));
        }
        self.holdings.places(walk)
    }

    /// Every object that has a history, even one that ends in its deletion. The problems stand for those
    /// whose ids only a damaged index block has.
    pub async fn keys_by_shard(&self) -> Result<(BTreeMap<ShardId, Vec<ObjectKey>>, Problems), Fault> {
        let (mut places, mut shards) = (self.places(), BTreeMap::<_, Vec<_>>::new());
        while let batch @ [_, ..] = &places.next_batch().await?[..] {
            batch.iter().for_each(|(shard, key)| shards.entry(*shard).or_default().push(*key));
        }
        Ok((shards, lost_entries(places.lost)?))
    }

    /// Whether the object is known to have gone further here than what `remains` of it elsewhere.
    pub async fn improves_on(&self, shard: ShardId, key: ObjectKey, remains: Remains) -> Result<bool, Fault> {
        Ok(remains.is_passed_by(&self.holdings.trail((shard, key)).follow(&self.files).await?))
    }

    /// Rebuilds the wanted objects, checks each against its checksum, and gives the sound ones to
    /// `sound`. One for which `stem` gives a path is written there, as `<stem><suffix>`.
    pub async fn rebuild(
        &self,
        wanted: impl Fn(&ObjectKey) -> bool,
        stem: impl Fn(&ObjectKey) -> Option<PathBuf>,
        sound: impl AsyncFn(ObjectInfo, Vec<PathBuf>) -> Result<(), Fault>,
    ) -> Result<Problems, Fault> {
        let (mut places, mut problems) = (self.places(), self.left_out.clone());
        let mut unnamed =
            BTreeSet::from_iter(self.holdings.manifest.losses.iter().filter_map(|loss| loss.object));
        let rebuild = async |(place, chain): &(Place, Chain)| {
            self.holdings.check_loss(place)?;
            let links = chain.to_restore()?;
            let mut head = chain.head().clone();
            let paths = match stem(&place.1) {
                Some(stem) => {
                    let (_, disk) = restore(&self.files, &links, Disk::new(stem, ())).await?;
                    head.alarm_ms = promise::own_alarm(&head, disk.aside(PROMISE).as_deref());
                    disk.keep()
                }
                None => restore(&self.files, &links, ()).await.map(|_| Vec::new())?,
            };
            let epoch = self.holdings.manifest.epochs.get(&place.0).copied().unwrap_or_default();
            match ObjectInfo::new(*place, epoch, &head) {
                Some(object) => sound(object, paths).await,
                None => Ok(()),
            }
        };
        while let batch @ [_, ..] = &places.next_batch().await?[..] {
            batch.iter().for_each(|(_, key)| _ = unnamed.remove(&Fingerprint::of(key)));
            let trails = Vec::from_iter(
                batch.iter().filter(|(_, key)| wanted(key)).map(|it| self.holdings.trail(*it)),
            );
            let mut chains = Vec::new();
            for (Trail { place, .. }, chain) in
                trails.iter().zip(Trail::follow_all(&self.files, &trails).await)
            {
                match chain {
                    Ok(chain) => chains.push(Ok((*place, chain))),
                    Err(fault) => problems.push(fault.of_object(place.0, place.1)?),
                }
            }
            let mut chains = stream::iter(chains).boxed();
            while let batch @ [_, ..] = &read_ahead(&self.files, &mut chains).await?[..] {
                let outcomes = stream::iter(batch).map(async |object @ ((shard, key), _)| {
                    rebuild(object).await.err().map(|fault| fault.of_object(*shard, *key)).transpose()
                });
                let outcomes: Vec<_> = outcomes.buffered(RESTORES_AT_ONCE).try_collect().await?;
                problems.extend(outcomes.into_iter().flatten());
            }
        }
        Ok([self.losses(&unnamed), lost_entries(places.lost)?, problems].concat())
    }

    /// Damage that no known object accounts for.
    fn losses(&self, unnamed: &BTreeSet<Fingerprint>) -> Problems {
        let finding = |Loss { shard, object, cause }: Loss| match object {
            None => Some((shard, Finding::Shards(vec![shard], cause))),
            Some(object) => unnamed.contains(&object).then_some((shard, Finding::Unnamed(shard, cause))),
        };
        self.holdings.manifest.losses.iter().cloned().filter_map(finding).collect()
    }
}

/// One finding for each shard and cause.
fn lost_entries(blocks: Vec<LostBlock>) -> Result<Problems, Fault> {
    let mut counts = BTreeMap::<_, usize>::new();
    for LostBlock { objects, fault } in blocks {
        let cause = fault.damage()?;
        objects.iter().for_each(|(shard, _)| *counts.entry((*shard, cause.clone())).or_default() += 1);
    }
    Ok(counts
        .into_iter()
        .map(|((shard, cause), count)| (shard, Finding::Entries(shard, count, cause)))
        .collect())
}
