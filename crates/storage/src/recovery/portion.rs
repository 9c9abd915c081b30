//! The saved state of some shards, as an [`Archive`](super::Archive) found it, and what can be done
//! with it: check it, write it out as files, or copy it to another bucket.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::PathBuf,
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use leasehold_bucket::{Bucket, Buckets};
use leasehold_model::{Epoch, Incarnation, ObjectKey, ShardId};
use tokio::sync::Semaphore;

use super::{Estate, Home, estate::Faults};
use crate::{
    Damage, Fault, ObjectInfo,
    format::{FileId, Fingerprint, Framed, Layer, Loss, PART_BYTES, Pack, Place},
    holdings::{Holdings, Remains},
    packs::{Files, PackWriter, read_ahead},
    restore::{Disk, restore},
};

const RESTORES_AT_ONCE: usize = 8;
const PARTS_AT_ONCE: usize = 4;
/// For all portions together, so that each read is short enough even on a slow link.
static PART_TURNS: Semaphore = Semaphore::const_new(PARTS_AT_ONCE);

/// Something wrong in the bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    Object(Damage),
    /// An object whose only commits were lost, so that its shard is all that is known of it.
    Unnamed(ShardId, Arc<str>),
    /// No object in these shards can be served, whether or not it is known to exist.
    Shards(Vec<ShardId>, Arc<str>),
    /// These shards need a log bucket that is down.
    LeftOut(Vec<ShardId>, Arc<str>),
    /// One copy of a manifest is bad. If the other is sound, no object is harmed.
    Copy(Arc<str>),
    /// A part of a pack could not be copied. Objects that need it have findings of their own.
    Part(Arc<str>),
}

/// Findings, each with the shard that would have to be read to see it again.
pub type Problems = Vec<(ShardId, Finding)>;

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Object(damage) => damage.fmt(f),
            Self::Unnamed(shard, cause) => write!(f, "a new object in shard {shard} is lost: {cause}"),
            Self::Shards(shards, cause) => match &shards[..] {
                [shard] => write!(f, "every object in shard {shard} is damaged: {cause}"),
                _ => write!(f, "every object in {} shards is damaged: {cause}", shards.len()),
            },
            Self::LeftOut(shards, cause) => write!(f, "{} shards are left out: {cause}", shards.len()),
            Self::Copy(cause) => write!(f, "one of two copies is damaged: {cause}"),
            Self::Part(cause) => write!(f, "a part of a pack is left out: {cause}"),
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
    files: Files,
    holdings: Holdings,
    /// In a copy, what it lacks.
    left_out: Problems,
}

impl Portion {
    pub(super) fn new(files: &Files, holdings: Holdings, faults: Faults) -> Result<Self, Fault> {
        let mut portion = Self { files: files.clone(), holdings, left_out: Problems::new() };
        let causes = faults.iter().map(|(shard, fault)| Ok((*shard, Fault::clone(fault).damage()?)));
        portion.bar(causes.collect::<Result<_, Fault>>()?);
        Ok(portion)
    }

    /// Records that nothing of these shards can be read.
    fn bar(&mut self, causes: BTreeMap<ShardId, Arc<str>>) {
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

    /// Every object that has a history, even one that ends in its deletion.
    pub fn keys(&self) -> BTreeSet<ObjectKey> {
        self.holdings.places().map(|(_, key)| key).collect()
    }

    /// The same, by shard.
    pub fn keys_by_shard(&self) -> BTreeMap<ShardId, BTreeSet<ObjectKey>> {
        let mut shards = BTreeMap::<_, BTreeSet<_>>::new();
        self.holdings.places().for_each(|(shard, key)| _ = shards.entry(shard).or_default().insert(key));
        shards
    }

    /// Whether the object is known to have gone further here than what `remains` of it elsewhere. Merges only remove
    /// steps, so a state that is left from before a backup ends one of that backup's steps.
    pub fn improves_on(&self, shard: ShardId, key: ObjectKey, remains: Remains) -> bool {
        let chain = self.holdings.chain(&(shard, key));
        let (steps, after) = match remains {
            Remains::Nothing => return true,
            Remains::Earlier(after) => (chain.finished(), after),
            // One that has come back to an earlier state since the backup did so from a later one.
            Remains::MaybeEarlier { before, after } => {
                let from = chain.finished().iter().position(|link| link.step.before.0 == before);
                (from.map_or(&[][..], |from| &chain.finished()[from..]), after)
            }
        };
        chain.head().checksum.0 != after && steps.iter().any(|link| link.step.after.checksum.0 == after)
    }

    /// Rebuilds the wanted objects, checks each against its checksum, and gives the sound ones to
    /// `sound`. One for which `stem` gives a path is written there, as `<stem><suffix>`.
    pub async fn rebuild(
        &self,
        wanted: impl Fn(&ObjectKey) -> bool,
        stem: impl Fn(&ObjectKey) -> Option<PathBuf>,
        sound: impl AsyncFn(ObjectInfo, Vec<PathBuf>) -> Result<(), Fault>,
    ) -> Result<Problems, Fault> {
        let places = BTreeSet::from_iter(self.holdings.places());
        let mut problems = [self.losses(&places), self.left_out.clone()].concat();
        let places = places.into_iter().filter(|(_, key)| wanted(key));
        let mut chains = places.map(|place| (place, self.holdings.chain(&place)));
        while let batch @ [_, ..] = &read_ahead(&self.files, &mut chains).await[..] {
            let outcomes = stream::iter(batch).map(async |(place, chain)| {
                let rebuilt = async {
                    self.holdings.check_loss(place)?;
                    let links = chain.to_restore()?;
                    let paths = match stem(&place.1) {
                        Some(stem) => restore(&self.files, &links, Disk::new(stem, ())).await?.1.keep(),
                        None => restore(&self.files, &links, ()).await.map(|_| Vec::new())?,
                    };
                    let epoch = self.holdings.manifest.epochs.get(&place.0).copied().unwrap_or_default();
                    match ObjectInfo::new(*place, epoch, chain.head()) {
                        Some(object) => sound(object, paths).await,
                        None => Ok(()),
                    }
                };
                rebuilt.await.err().map(|fault| fault.of_object(place.0, place.1)).transpose()
            });
            let outcomes: Vec<_> = outcomes.buffered(RESTORES_AT_ONCE).try_collect().await?;
            problems.extend(outcomes.into_iter().flatten());
        }
        Ok(problems)
    }

    /// Damage that no known object accounts for.
    fn losses(&self, places: &BTreeSet<Place>) -> Problems {
        let known = BTreeSet::from_iter(places.iter().map(|(_, key)| Fingerprint::of(key)));
        let finding = |Loss { shard, object, cause }: Loss| match object {
            None => Some((shard, Finding::Shards(vec![shard], cause))),
            Some(object) if known.contains(&object) => None,
            Some(_) => Some((shard, Finding::Unnamed(shard, cause))),
        };
        self.holdings.manifest.losses.iter().cloned().filter_map(finding).collect()
    }

    /// Makes an estate in `target` that needs no other bucket, and returns it with the portion as it
    /// lies there. Packs keep their keys, and a part that `has` is not copied again. A part that
    /// can't be read is left out, and a shard whose index lay there is barred in the copy.
    pub async fn copy_to(
        mut self,
        target: &Bucket,
        has: impl Fn(&str) -> bool,
    ) -> Result<(Estate, Self), Fault> {
        let env = &self.files.env;
        let there = Files::new(env.clone(), Buckets::new(target.clone()));
        let (mut causes, mut left_out) = (BTreeMap::new(), Problems::new());
        // The newest packs are the first to be merged and swept.
        for layer in self.holdings.manifest.layers.iter_mut().rev() {
            let Pack { id, spans, entries } = &*layer.pack;
            let parts =
                (0..layer.pack.total_bytes().div_ceil(PART_BYTES)).filter(|part| !has(&id.key(*part)));
            let copies = stream::iter(parts).map(async |part| {
                let _turn = PART_TURNS.acquire().await;
                let range = part * PART_BYTES..layer.pack.total_bytes().min((part + 1) * PART_BYTES);
                match self.files.read_uncached(id, range.clone()).await {
                    Ok(content) => there.write(target, id.key(part), content).await,
                    Err(fault) => return Ok(Some((range, fault.damage()?))),
                }
                Ok::<_, Fault>(None)
            });
            let outcomes: Vec<_> = copies.buffer_unordered(PARTS_AT_ONCE).try_collect().await?;
            for (range, cause) in outcomes.into_iter().flatten() {
                left_out.extend(layer.shards.iter().map(|shard| (shard, Finding::Part(cause.clone()))));
                for span in
                    spans.iter().filter(|span| span.bytes.start < range.end && range.start < span.bytes.end)
                {
                    let indexed =
                        layer.shards.iter().filter(|shard| (span.first..=span.last).contains(shard));
                    causes.extend(indexed.map(|shard| (shard, cause.clone())));
                }
            }
            let id = Arc::new(FileId { bucket: None, ..FileId::clone(id) });
            let pack = Arc::new(Pack { id, spans: spans.clone(), entries: entries.clone() });
            *layer = Layer { pack, shards: layer.shards.clone() };
        }
        let home = Home::new(&there, target, Incarnation::random(env));
        self.bar(causes);

        let Self { mut holdings, .. } = self;
        let tail = PackWriter::new(&there, target, Arc::new(home.file(0))).write(holdings.freeze().chains());
        holdings.thaw(tail.await?);
        let id = home.file(1);
        there.write_manifest(target, &id, holdings.manifest.to_frame()).await;
        // A new cache, so that what is read next really comes from the target.
        let files = Files::new(there.env, there.buckets);
        Ok((Estate::new(&id, &holdings.manifest), Self { files, holdings, left_out }))
    }
}
