//! Keeps each saved commit's undo until its fold, and writes them beside that fold's pack.
//!
//! It never makes a writer wait. From the first commit of a fold whose undo is not known, or doesn't fit in memory, the
//! object's commits in that fold become one step, which is read from the packs.
//!
//! A checkpoint and a release wait for the put. So a commit's undo is written, or its pack is marked as owed one, or it is
//! in a tail that a settler will fold. Heirs read the last two from the packs.

use std::{
    collections::BTreeMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use futures::future::{OptionFuture, join};
use leasehold_model::Tick;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::dig::Dig;
use crate::{
    format::{
        Checksum, Commit, FileId, Fingerprint, Framed, Layer, Owed, Patch, Place, Record, Reversal, Stamp,
        Undo, Version,
    },
    holdings::{Frozen, Holdings},
    node::StorageNode,
    packs::Trail,
    times::HISTORY_GRAIN,
};

/// For one tail, which is folded at about half of this.
const BUDGET_BYTES: usize = 32 << 20;
/// A larger commit may use only half of the budget, so that a bulk writer leaves others their detail.
const BULK_BYTES: usize = 16 << 10;
/// An object's first steps in a fold are single commits. Later ones take in those of [`HISTORY_GRAIN`].
const EXACT_STEPS: usize = 16;

/// An object's commits in one fold.
#[derive(Default)]
struct Trace {
    /// Each with the state that it leads from.
    known: Vec<(Box<Reversal>, Version)>,
    /// The object before the first of the others.
    rest: Option<Trail>,
}

#[derive(Default)]
struct Tail {
    traces: BTreeMap<Place, Trace>,
    bytes: usize,
}

/// Counts of the folds that had any history.
#[derive(Clone, Copy, Default)]
pub struct Folds {
    pub begun: u64,
    written: u64,
    /// A saved checkpoint has these, so no settler will make their commits part of a larger step.
    pub secured: u64,
}

#[derive(Default)]
pub struct Recorder {
    /// Whether the cluster's format allows stamps, and whether it has been heard not to.
    pub(super) stamps: AtomicBool,
    pub(super) was_too_early: AtomicBool,
    pub(super) is_on: AtomicBool,
    tail: Mutex<Tail>,
    frozen: Mutex<Tail>,
    folds: watch::Sender<Folds>,
    pub(super) last_forced_fold: Mutex<Option<Tick>>,
    pub(super) forgettable_ms: AtomicU64,
}

impl Recorder {
    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    /// No history leads back from a deletion that is as old as this.
    pub fn forgettable_ms(&self) -> u64 {
        self.forgettable_ms.load(Relaxed)
    }

    /// Applies saved records to the holdings, and keeps what takes their commits back.
    pub fn apply(&self, holdings: &mut Holdings, records: Vec<Record>) {
        let mut tail = self.tail.lock();
        for mut record in records {
            if let Record::Commit(commit) = &mut record
                && !commit.step.unfinished
                && commit.step.after.stamp != Stamp::NONE
                && self.is_on()
            {
                tail.follow(holdings, commit);
            }
            holdings.apply(record);
        }
    }

    pub fn freeze(&self, holdings: &mut Holdings) -> Frozen {
        *self.frozen.lock() = mem::take(&mut self.tail.lock());
        holdings.freeze()
    }

    pub fn folds(&self) -> Folds {
        *self.folds.borrow()
    }

    pub async fn until_written(&self, count: u64) {
        drop(self.folds.subscribe().wait_for(|folds| folds.written >= count).await);
    }

    pub fn secure(&self, count: u64) {
        self.folds.send_modify(|folds| folds.secured = count);
    }

    pub(super) async fn until_secured(&self, count: u64) {
        drop(self.folds.subscribe().wait_for(|folds| folds.secured >= count).await);
    }
}

impl Tail {
    fn follow(&mut self, holdings: &Holdings, Commit { place, step, reversal, .. }: &mut Commit) {
        // What it replaces has lost writes, so no history leads back past it.
        if holdings.check_loss(place).is_err() {
            return;
        }
        let trace = self.traces.entry(*place).or_default();
        if trace.rest.is_some() {
            return;
        }
        let is_usable = |reversal: &Reversal| {
            let size = reversal.size();
            // A replacement takes the object for new, whatever it had.
            let is_true = || holdings.trail(*place).known().is_some_and(|it| *it.head() == reversal.before);
            self.bytes + size <= BUDGET_BYTES / if size > BULK_BYTES { 2 } else { 1 }
                && (!step.is_base() || is_true())
        };
        match reversal.take().filter(|reversal| is_usable(reversal)) {
            Some(reversal) => {
                self.bytes += reversal.size();
                trace.known.push((reversal, step.after.version()));
            }
            None => trace.rest = Some(holdings.trail(*place)),
        }
    }
}

impl StorageNode {
    /// Begins to write the history of the frozen tail. Send it the pack once that is written.
    pub(in crate::node) fn record_fold(self: &Arc<Self>, pack: &FileId) -> oneshot::Sender<Option<Layer>> {
        let (mut traces, (folded, layer)) =
            (mem::take(&mut *self.recorder.frozen.lock()).traces, oneshot::channel());
        if traces.is_empty() {
            return folded;
        }
        let rests = Vec::from_iter(traces.values_mut().filter_map(|trace| trace.rest.take()));
        let debt = (!rests.is_empty()).then(|| self.debts.begin(pack, rests.iter().map(|it| it.place)));
        let (node, key, earlier) = (self.clone(), pack.key(Owed::PART), self.recorder.folds().begun);
        self.recorder.folds.send_modify(|folds| folds.begun += 1);
        self.spawn(async move {
            let owed = Owed(rests.iter().map(|it| (it.place.0, Fingerprint::of(&it.place.1))).collect());
            let mark = debt.map(|_| node.files.write(&node.bucket, key.clone(), owed.to_frame()));
            let known = async { node.shelve(node.env.offload(move || undos(traces)).await).await };
            join(known, OptionFuture::from(mark)).await;
            node.recorder.until_written(earlier).await;
            node.recorder.folds.send_modify(|folds| folds.written += 1);

            let Some(debt) = debt else { return };
            let layer = Vec::from_iter(layer.await.ok().flatten());
            let dig = |before: Trail| Dig {
                folded: Trail::through(&layer, before.place),
                before,
                is_whole_fold: false,
            };
            node.pay(debt, rests.into_iter().map(dig).collect()).await;
            // If it stays, an heir only writes the same again.
            _ = node.env.timeout(HISTORY_GRAIN, node.bucket.delete(vec![key])).await;
        });
        folded
    }
}

fn undos(traces: BTreeMap<Place, Trace>) -> Vec<Undo> {
    let mut undos = Vec::with_capacity(traces.len());
    for (place, Trace { known, .. }) in traces {
        let mut commits = known.into_iter().peekable();
        for step in 0.. {
            let Some((first, mut after)) = commits.next() else { break };
            let grain = after.0.ms()..after.0.ms() + HISTORY_GRAIN.as_millis() as u64;
            let (before, mut reversals) = (first.before.clone(), vec![first]);
            while let Some((reversal, later)) = commits.next_if(|(reversal, (stamp, _))| {
                step >= EXACT_STEPS && grain.contains(&stamp.ms()) && reversal.before.version() == after
            }) {
                after = later;
                reversals.push(reversal);
            }
            if before.checksum == Checksum::NOTHING {
                reversals.clear();
            }
            let patch = Undo::encode(&Patch::composed(reversals.into_iter().rev().map(|it| it.into_patch())));
            undos.push(Undo { place, after, before, piece: 0, pieces: 1, ends_session: false, patch });
        }
    }
    undos
}
