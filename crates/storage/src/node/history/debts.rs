//! Writes the undos that must be read from the packs.
//!
//! A fold's pack and those under it have the states on either side of that fold, until they are merged. So a pack that is
//! owed undos is left out of merges, and whoever inherits it writes them instead:
//!
//! ```text
//! owner   pack and mark ── undos ── the mark goes ── the pack may be merged
//! heir            finds the mark ── reads one undo for each object that it names ── the pack may be merged
//! ```
//!
//! A settler's pack is owed one for every object, and needs no mark. So a failover itself does nothing for history.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    slice::from_ref,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use leasehold_bucket::Backoff;
use leasehold_model::{GroupId, ShardId, flaw};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, watch};

use super::{History, dig::Dig, shelf::FILE_BYTES};
use crate::{
    Fault,
    format::{FileId, Fingerprint, Framed, Layer, Owed, Place, ShardSet, Stamp, Undo},
    node::StorageNode,
    packs::{Trail, Walk},
    recovery::SETTLER_NUMBERS,
    times::{HISTORY_DELAY, HISTORY_GRAIN, QUARANTINE},
};

/// Further packs of its own may be merged though they are owed, so that history never makes restores slow.
const MOST_HELD: usize = 8;
/// With more debts than this, undos that are slow to read are given up.
const MOST_DEBTS: usize = 64;
const DIGS_AT_ONCE: usize = 16;

enum Owing {
    /// An heir has yet to look.
    Maybe(ShardSet),
    Objects(BTreeSet<Place>),
}

struct Debt {
    held: Option<FileId>,
    owing: Owing,
}

#[derive(Default)]
struct Open {
    next: u64,
    debts: BTreeMap<u64, Debt>,
    /// Somebody waits for the debts below this number.
    wanted: u64,
}

impl Open {
    fn known(&self) -> usize {
        self.debts.values().filter(|debt| matches!(debt.owing, Owing::Objects(_))).count()
    }
}

pub struct Debts {
    open: watch::Sender<Open>,
    pub(super) dig_turns: Semaphore,
    /// The groups that have been given files since their keeper last looked. `None` stands for the node's recent files.
    pub(super) written: Mutex<BTreeSet<Option<GroupId>>>,
    /// The groups that have come since, with packs in another bucket.
    pub(super) from_other_buckets: Mutex<BTreeSet<GroupId>>,
}

impl Default for Debts {
    fn default() -> Self {
        let (open, written, from_other_buckets) = Default::default();
        Self { open, dig_turns: Semaphore::new(DIGS_AT_ONCE), written, from_other_buckets }
    }
}

impl Debts {
    /// The packs that must not be merged yet. Read it after the layers, since a debt is opened before its layer is there.
    pub fn held(&self) -> Vec<FileId> {
        self.open.borrow().debts.values().filter_map(|debt| debt.held.clone()).collect()
    }

    pub(super) fn begin(&self, pack: &FileId, places: impl Iterator<Item = Place>) -> u64 {
        let held = (self.open.borrow().known() < MOST_HELD).then(|| pack.clone());
        self.add(Debt { held, owing: Owing::Objects(places.collect()) })
    }

    fn add(&self, debt: Debt) -> u64 {
        let mut number = 0;
        self.open.send_modify(|open| {
            number = open.next;
            open.next += 1;
            open.debts.insert(number, debt);
        });
        number
    }

    pub(super) fn are_too_many(&self) -> bool {
        self.open.borrow().known() > MOST_DEBTS
    }
}

impl History {
    /// Waits until the undos that are owed now for these objects are in the bucket.
    pub(super) async fn until_dug(&self, places: &[Place]) {
        let open = &self.node.debts.open;
        let end = open.borrow().next;
        let is_owed = |debt: &Debt| match &debt.owing {
            Owing::Maybe(shards) => places.iter().any(|place| shards.contains(place.0)),
            Owing::Objects(objects) => places.iter().any(|place| objects.contains(place)),
        };
        open.send_modify(|open| open.wanted = open.wanted.max(end));
        drop(open.subscribe().wait_for(|open| !open.debts.range(..end).any(|(_, debt)| is_owed(debt))).await);
    }
}

impl StorageNode {
    /// Call it before inherited layers join the holdings.
    pub(in crate::node) fn inherit_debts(self: &Arc<Self>, layers: &[Layer]) {
        if !self.recorder.is_on() || layers.is_empty() || flaw("heir-owes-nothing") {
            return;
        }
        let control = self.files.buckets.control().url();
        let foreign =
            layers.iter().filter(|it| it.pack.id.bucket.as_ref().unwrap_or(control) != self.bucket.url());
        self.debts
            .from_other_buckets
            .lock()
            .extend(foreign.flat_map(|it| it.shards.iter().map(ShardId::group)));
        let layers: Arc<[Layer]> = layers.into();
        for (count, Layer { pack, shards }) in layers.iter().enumerate() {
            let debt = Debt { held: Some(FileId::clone(&pack.id)), owing: Owing::Maybe(shards.clone()) };
            let (node, debt, layers) = (self.clone(), self.debts.add(debt), layers.clone());
            self.spawn(async move {
                let digs = node.patiently(|| node.inherited_digs(debt, &layers[..count], &layers[count])).await;
                drop(layers);
                let warn = |cause: &Fault| tracing::warn!(%cause, "could not write the history of an inherited pack");
                node.pay(debt, digs.inspect_err(warn).unwrap_or_default()).await;
            });
        }
    }

    /// Sleeps, unless somebody waits for the debt.
    async fn put_off(&self, debt: u64, time: Duration) {
        let mut open = self.debts.open.subscribe();
        _ = self.env.timeout(time, async { drop(open.wait_for(|open| open.wanted > debt).await) }).await;
    }

    /// A pack that is owed nothing is soon free to be merged. One that is waits until the failover is over, or until its
    /// old owner has had time to pay.
    async fn inherited_digs(&self, debt: u64, under: &[Layer], layer: &Layer) -> Result<Vec<Dig>, Fault> {
        let (id, mut named) = (&layer.pack.id, None);
        for time in [HISTORY_GRAIN, HISTORY_DELAY] {
            self.put_off(debt, time).await;
            if id.number < SETTLER_NUMBERS {
                let mark = self.files.read_dispensable(id, Owed::PART, None).await;
                let Ok(mark) = mark.map(Ok).or_else(|fault| fault.damage().map(Err))? else {
                    return Ok(Vec::new());
                };
                // A damaged mark stands for every object.
                named = Owed::from_frame(&mark).ok().map(|Owed(objects)| BTreeSet::from_iter(objects));
            }
        }
        let (mut walk, mut digs) = (Walk::new(&self.files, from_ref(layer)), Vec::new());
        while let Some((place, chain)) = walk.next().await.map_err(|lost| lost.fault)? {
            let is_named = named.as_ref().is_none_or(|it| it.contains(&(place.0, Fingerprint::of(&place.1))));
            if is_named && chain.head().stamp != Stamp::NONE {
                let (before, folded) = (Trail::through(under, place), Trail::through(from_ref(layer), place));
                digs.push(Dig { before, folded, is_whole_fold: true });
            }
        }
        Ok(digs)
    }

    /// Waits out an outage, for as long as a damaged pack is left out of merges.
    pub(super) async fn patiently<T, F>(&self, read: impl Fn() -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let (began, mut backoff) = (self.env.now(), Backoff::default());
        loop {
            let outcome = read().await;
            let may_wait = self.env.now() - began < QUARANTINE && !self.debts.are_too_many();
            if !(may_wait && matches!(outcome, Err(Fault::Unavailable(_)))) {
                return outcome;
            }
            backoff.wait(&self.env).await;
        }
    }

    /// Those that are quick to read share files, and don't wait for those that are slow.
    pub(super) async fn pay(&self, debt: u64, digs: Vec<Dig>) {
        let mut left = BTreeSet::from_iter(digs.iter().map(|dig| dig.before.place));
        let (found, mut finds) = mpsc::channel(1);
        let dig = async move {
            let found = &found;
            stream::iter(digs).for_each_concurrent(DIGS_AT_ONCE, |dig| dig.run(self, found)).await;
        };
        let write = async {
            let mut undos = Vec::<Undo>::new();
            while !left.is_empty() {
                let note = |debt: &mut Debt| debt.owing = Owing::Objects(left.clone());
                self.debts.open.send_modify(|open| _ = open.debts.entry(debt).and_modify(note));
                let gather = async {
                    let mut bytes = 0;
                    while bytes < FILE_BYTES / 2
                        && let Some((place, undo)) = finds.recv().await
                    {
                        bytes += undo.as_ref().map_or(0, Undo::size);
                        match undo {
                            Some(undo) => undos.push(undo),
                            None => _ = left.remove(&place),
                        }
                    }
                };
                _ = self.env.timeout(HISTORY_GRAIN, gather).await;
                self.shelve(mem::take(&mut undos)).await;
            }
        };
        futures::join!(dig, write);
        self.debts.open.send_modify(|open| drop(open.debts.remove(&debt)));
    }
}
