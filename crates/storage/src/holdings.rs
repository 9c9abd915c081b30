//! What a saved prefix of a log amounts to. A live node and whoever settles a dead one run this
//! same state machine, and only saved records ever reach it.
//!
//! A checkpoint is taken after its fold, so it may already show adoptions and discards from the
//! slots that it says to replay. Every record names its epoch, which makes that harmless.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::RangeInclusive,
    sync::Arc,
};

use futures::{StreamExt, stream};
use leasehold_model::{Epoch, ShardId, flaw};
use serde::{Deserialize, Serialize};

use crate::{
    Fault,
    format::{Commit, Epochs, Fingerprint, Layer, Loss, Manifest, Passed, Place, Reach, Record, ShardSet},
    packs::{Chain, Chains, Link, Places, Table, Trail, Walk},
    parties::Parties,
};

/// A tail that takes no more commits and is being written as a pack.
#[derive(Clone)]
pub struct Frozen {
    table: Arc<Table>,
    shards: ShardSet,
}

impl Frozen {
    pub fn is_empty(&self) -> bool {
        self.table.places().next().is_none()
    }

    pub fn chains(&self) -> Chains<'static> {
        let table = self.table.clone();
        let chains = stream::iter(Vec::from_iter(table.places().copied())).map(move |place| {
            let mut chain = Chain::default();
            chain.extend(table.links(&place));
            Ok((place, chain))
        });
        chains.boxed()
    }
}

/// The objects that a pack has lost, each with its place, if that is known, and the cause.
pub type Lost = BTreeMap<(ShardId, Fingerprint), (Option<Place>, Arc<str>)>;

/// What is left of an object that has lost writes, or may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remains {
    /// Not even its deletion.
    Nothing,
    /// The state with this checksum, which was not its last.
    Earlier([u8; 8]),
    /// A history that ends with the step between these checksums, unless a pack that is lost had more of it.
    MaybeEarlier { before: [u8; 8], after: [u8; 8] },
}

impl Remains {
    /// Merges only remove steps, so a state that is left from before a backup ends one of the steps in that backup's `chain`.
    pub(crate) fn is_passed_by(self, chain: &Chain) -> bool {
        let (steps, after) = match self {
            Self::Nothing => return true,
            Self::Earlier(after) => (chain.finished(), after),
            // One that has come back to an earlier state since the backup did so from a later one.
            Self::MaybeEarlier { before, after } => {
                let from = chain.finished().iter().position(|link| link.step.before.0 == before);
                (from.map_or(&[][..], |from| &chain.finished()[from..]), after)
            }
        };
        chain.head().checksum.0 != after && steps.iter().any(|link| link.step.after.checksum.0 == after)
    }
}

#[derive(Default)]
pub struct Holdings {
    pub manifest: Manifest,
    /// After a replay: how far the log could be read.
    pub reached: Reach,
    /// After a replay of what is left of a lost log, if that has no gap.
    pub passed: Option<Passed>,
    pub parties: Parties,
    released: BTreeSet<ShardId>,
    frozen: Option<Frozen>,
    tail: Table,
}

impl Holdings {
    pub fn new(manifest: Manifest) -> Self {
        Self { manifest, ..Self::default() }
    }

    pub fn holds(&self, shard: ShardId, epoch: Epoch) -> bool {
        self.manifest.epochs.get(&shard) == Some(&epoch)
    }

    pub fn has(&self, layer: &Layer) -> bool {
        self.manifest.layers.iter().any(|held| Arc::ptr_eq(&held.pack, &layer.pack))
    }

    /// Those of `shards` that are held at just these epochs.
    pub fn held(&self, shards: impl IntoIterator<Item = (ShardId, Epoch)>) -> Epochs {
        shards.into_iter().filter(|(shard, epoch)| self.holds(*shard, *epoch)).collect()
    }

    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Commit(Commit { place, epoch, step, patch, .. }) => {
                if self.holds(place.0, epoch) && !self.released.contains(&place.0) {
                    self.passed.iter_mut().for_each(|passed| passed.0.push(step.after.digest(&place.1)));
                    self.tail.push(place, step, patch);
                }
            }
            Record::Stragglers(listing) => {
                let epochs = &self.manifest.epochs;
                self.parties.apply(listing, |shard, epoch| epochs.get(&shard) == Some(&epoch));
            }
            Record::Adopt(estate) => self.adopt(&estate),
            Record::Release(shards) if flaw("release-forgets") => self.remove(&self.held(shards)),
            Record::Release(shards) => self.released.extend(self.held(shards).into_keys()),
            Record::Discard(shards) => self.remove(&self.held(shards)),
            Record::AcceptLoss(shards, only) => {
                let shards = self.held(shards);
                let accepted =
                    |shard, object| shards.contains_key(&shard) && (only.is_none() || only == object);
                self.manifest.losses.retain(|loss| !accepted(loss.shard, loss.object));
            }
        }
    }

    fn adopt(&mut self, estate: &Manifest) {
        let mut newer = estate.epochs.clone();
        newer.retain(|shard, epoch| self.manifest.epochs.get(shard) < Some(&*epoch));
        self.remove(&newer);
        let Manifest { epochs, layers, losses } = estate.narrowed(newer);
        self.manifest.epochs.extend(epochs);
        self.manifest.losses.extend(losses);
        self.manifest.losses.sort_by_key(|loss| loss.shard);
        // They share no shard with ours, so only their own order matters. Putting them among
        // packs of their size lets compaction merge like with like.
        let (ours, mut at) = (&mut self.manifest.layers, 0);
        for layer in layers {
            let size = |layer: &Layer| layer.pack.index.entries;
            at += ours[at..].iter().take_while(|other| size(other) > size(&layer)).count();
            ours.insert(at, layer);
            at += 1;
        }
    }

    /// Lets go of these shards, at whichever epoch they are held.
    pub fn remove(&mut self, shards: &Epochs) {
        if !shards.keys().any(|shard| self.manifest.epochs.contains_key(shard)) {
            return;
        }
        let stays = |shard| !shards.contains_key(&shard);
        let mut epochs = mem::take(&mut self.manifest.epochs);
        epochs.retain(|shard, _| stays(*shard));
        self.manifest = self.manifest.narrowed(epochs);
        self.parties.retain(stays);
        self.released.retain(|shard| stays(*shard));
        self.tail.retain(|place| stays(place.0));
        if let Some(frozen) = &mut self.frozen {
            frozen.shards = frozen.shards.filter(stays);
        }
    }

    pub fn losses_of(&self, (shard, key): &Place) -> impl Iterator<Item = &Loss> {
        let losses = &self.manifest.losses;
        let in_shard = losses[losses.partition_point(|loss| loss.shard < *shard)..]
            .iter()
            .take_while(|loss| loss.shard == *shard);
        in_shard.filter(|loss| loss.object.is_none_or(|object| object == Fingerprint::of(key)))
    }

    pub fn check_loss(&self, place: &Place) -> Result<(), Fault> {
        self.losses_of(place).next().map_or(Ok(()), |loss| Err(Fault::Damaged(loss.cause.clone())))
    }

    /// Puts what is left of a pack in its place, and bars the `lost` objects that need it. One checkpoint has both.
    pub fn salvage(&mut self, layer: &Layer, left: Option<Layer>, lost: &Lost) {
        let needs_it = |place| self.trail(place).known().is_none_or(|chain| chain.needs(&layer.pack));
        let mut bars = Vec::new();
        for (&(shard, object), (place, cause)) in lost {
            if self.manifest.epochs.contains_key(&shard) && place.is_none_or(needs_it) {
                bars.push(Loss { shard, object: Some(object), cause: cause.clone() });
            }
        }
        self.manifest.losses.extend(bars);
        self.manifest.losses.sort_by_key(|loss| loss.shard);
        self.replace(std::slice::from_ref(layer), left);
    }

    /// `None` if the object isn't barred, or if all that it may have lost is the last moments of a log.
    pub fn remains(&self, place: &Place, chain: &Chain) -> Option<Remains> {
        let is_hit = chain.has_gap() || self.losses_of(place).any(|loss| loss.object.is_some());
        match chain.before_gap().finished().last() {
            Some(last) if is_hit => Some(Remains::Earlier(last.step.after.checksum.0)),
            Some(Link { step, .. }) => {
                let remains = Remains::MaybeEarlier { before: step.before.0, after: step.after.checksum.0 };
                self.losses_of(place).any(Loss::is_of_index).then_some(remains)
            }
            None => (is_hit || self.check_loss(place).is_err()).then_some(Remains::Nothing),
        }
    }

    pub fn trail(&self, place: Place) -> Trail {
        let mut trail = Trail::through(&self.manifest.layers, place);
        if let Some(frozen) = self.frozen.as_ref().filter(|frozen| frozen.shards.contains(place.0)) {
            trail.extend(frozen.table.links(&place));
        }
        trail.extend(self.tail.links(&place));
        trail
    }

    /// The places of a walk through its layers, and those that are in no pack yet. It borrows nothing, so that
    /// the long walk is made without a lock.
    pub fn places(&self, walk: Walk) -> Places {
        let tables = self.frozen.iter().map(|frozen| &*frozen.table).chain([&self.tail]);
        Places::new(walk, tables.flat_map(Table::places).copied())
    }

    /// Whether any of these objects has commits that are in no pack yet.
    pub fn has_unfolded(&self, places: RangeInclusive<Place>) -> bool {
        self.frozen.iter().map(|frozen| &*frozen.table).chain([&self.tail]).any(|table| table.meets(&places))
    }

    /// Starts a fold. Only one runs at a time.
    pub fn freeze(&mut self) -> Frozen {
        let table = Arc::new(mem::take(&mut self.tail));
        let frozen = Frozen { shards: table.places().map(|place| place.0).collect(), table };
        assert!(self.frozen.replace(frozen.clone()).is_none(), "two folds at once");
        frozen
    }

    /// Ends a fold. The pack doesn't count for a shard that left meanwhile, even if it is back.
    pub fn thaw(&mut self, folded: Option<Layer>) {
        let frozen = self.frozen.take().expect("a fold is running");
        self.manifest
            .layers
            .extend(folded.and_then(|new| new.narrowed(|shard| frozen.shards.contains(shard))));
    }

    /// Ends a compaction, with the same care for shards that left.
    pub fn replace(&mut self, inputs: &[Layer], merged: Option<Layer>) {
        let is_input = |layer: &Layer| inputs.iter().any(|input| Arc::ptr_eq(&input.pack, &layer.pack));
        let layers = &mut self.manifest.layers;
        let Some(at) = layers.iter().position(is_input) else { return };
        let old = Vec::from_iter(layers.extract_if(.., |layer| is_input(layer)));
        let still_ours = |shard| old.iter().any(|layer| layer.shards.contains(shard));
        layers.splice(at..at, merged.and_then(|new| new.narrowed(still_ours)));
    }
}
