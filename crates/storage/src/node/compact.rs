//! Merges packs in the background. One worker takes only small merges, so that fresh packs never
//! pile up behind a large one.
//!
//! A damaged pack is never merged away: it stays in the bucket to be repaired, and merges go on
//! either side of it.

mod survey;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use leasehold_bucket::BucketUrl;
use leasehold_model::{Format, NamespaceId, Tick};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::{
    StorageNode,
    policy::{self, Candidate},
};
use crate::{
    Fault,
    format::{FileId, Layer, Place},
    packs::{Chain, Files, Walk},
    times::QUARANTINE,
};

pub const SMALL_MERGE_BYTES: u64 = 64 << 20;
/// Looking for overwritten and deleted data reads index blocks, so it is done once in so many folds.
const SURVEY_FOLDS: u32 = 8;
/// Packs are rewritten just to erase a deleted namespace, or to let a borrowed one go, at no more than this rate, on average.
const ERASE_BYTES_PER_SECOND: u64 = 4 << 20;

#[derive(Default)]
pub struct Compaction {
    folded: watch::Sender<()>,
    busy: Mutex<BTreeSet<FileId>>,
    damaged: Mutex<BTreeMap<FileId, Tick>>,
    pub forgotten: Mutex<BTreeSet<NamespaceId>>,
    /// Those who wait for a checkpoint that has the merges so far.
    pub checkpoint_wanted: Mutex<Vec<oneshot::Sender<()>>>,
}

impl Compaction {
    pub fn consider(&self) {
        self.folded.send_replace(());
    }
}

/// What one round of planning sees.
struct View {
    layers: Vec<Layer>,
    unavailable: BTreeSet<FileId>,
    forgotten: BTreeSet<NamespaceId>,
    /// The node's log bucket, and the one in which a file lies if it names none.
    bucket: BucketUrl,
    control: BucketUrl,
    /// The large packs that lack a sheet, once the cluster's format allows those.
    unsheeted: BTreeSet<FileId>,
    /// History may lead back from a deletion that is later.
    forgettable_ms: u64,
}

impl View {
    fn of(node: &StorageNode) -> Self {
        let Compaction { busy, damaged, forgotten, .. } = &node.compaction;
        // Read before the layers, so that the inputs of a merge that ends in between aren't free.
        let mut unavailable = busy.lock().clone();
        damaged.lock().retain(|_, since| node.env.now() - *since < QUARANTINE);
        unavailable.extend(damaged.lock().keys().cloned());
        let layers = node.holdings.read().manifest.layers.clone();
        unavailable.extend(node.debts.held());
        let [bucket, control] = [&node.bucket, node.files.buckets.control()].map(|it| it.url().clone());
        let has_sheets = *node.format.lock() >= Format::V0_4;
        let large =
            layers.iter().map(|layer| &layer.pack).filter(|pack| has_sheets && node.files.is_large(pack));
        let unsheeted = large.filter(|pack| pack.index.blocks.iter().any(|block| block.entries.is_some()));
        let unsheeted = unsheeted.map(|pack| FileId::clone(&pack.id)).collect();
        let (forgotten, forgettable_ms) = (forgotten.lock().clone(), node.recorder.forgettable_ms());
        Self { layers, unavailable, forgotten, bucket, control, unsheeted, forgettable_ms }
    }

    fn is_free(&self, layer: &Layer) -> bool {
        !self.unavailable.contains(&layer.pack.id)
    }

    fn candidate(&self, layer: &Layer) -> Candidate {
        let live = layer.runs().filter(|(_, run)| !self.forgotten.contains(&run.namespace));
        let live = live.map(|(_, run)| run.bytes.end - run.bytes.start).sum();
        Candidate { live, stored: layer.pack.patch_bytes(), free: self.is_free(layer) }
    }

    /// Finds neighbours that hold mostly bytes which have since been overwritten or deleted.
    /// `lean` has those that the last survey found not to, so that a node at rest reads nothing.
    async fn survey(&self, files: &Files, lean: &mut Vec<Vec<FileId>>) -> Option<Range<usize>> {
        let (mut start, known) = (0, std::mem::take(lean));
        let runs = Vec::from_iter(self.layers.split(|layer| !self.is_free(layer)).map(<[_]>::len));
        for length in runs {
            let window = start..start + length.min(policy::MAX_INPUTS);
            start += length + 1;
            let layers = &self.layers[window.clone()];
            let ids = Vec::from_iter(layers.iter().map(|layer| FileId::clone(&layer.pack.id)));
            match if known.contains(&ids) { Ok(false) } else { survey::is_wasteful(files, layers).await } {
                Ok(true) => return Some(window),
                // A damaged pack can't be merged.
                Ok(false) | Err(Fault::Damaged(_)) => lean.push(ids),
                Err(Fault::Unavailable(_)) => {}
            }
        }
        None
    }

    /// Whether this node would otherwise keep alive what it has no use for: a pack in any bucket but its own, which may
    /// be retired, fail apart or lie outside a jurisdiction, or other owners' shards, whose deletions it can't see.
    fn is_borrowed(&self, layer: &Layer) -> bool {
        let Candidate { live, stored, .. } = self.candidate(layer);
        live < stored || *layer.pack.id.bucket.as_ref().unwrap_or(&self.control) != self.bucket
    }

    fn has_mostly_borrowed(&self) -> bool {
        let mut packs = self.layers.iter().map(|layer| self.candidate(layer));
        packs.any(|pack| pack.free && policy::is_wasteful(pack.live, pack.stored))
    }

    /// Finds a pack that holds some of a deleted namespace, or else is borrowed or lacks a sheet, with its live
    /// bytes. The newest goes first, so that what is left of an object is always the start of its history.
    fn erasable(&self) -> Option<(Range<usize>, u64)> {
        let is_tainted = |layer: &Layer| layer.runs().any(|(_, run)| self.forgotten.contains(&run.namespace));
        let is_due = |layer: &Layer| self.is_borrowed(layer) || self.unsheeted.contains(&layer.pack.id);
        let layers = || self.layers.iter().enumerate().rev().filter(|(_, layer)| self.is_free(layer));
        let tainted = layers().find(|(_, layer)| !self.forgotten.is_empty() && is_tainted(layer));
        let (index, layer) = tainted.or_else(|| layers().find(|(_, layer)| is_due(layer)))?;
        Some((index..index + 1, self.candidate(layer).live))
    }

    /// A deleted object leaves no trace once there is nothing older for its last step to hide, and no history to lead back from it.
    fn is_needed(&self, older: usize, place: &Place, chain: &Chain) -> bool {
        let has_it = |layer: &Layer| layer.shards.contains(place.0) && layer.pack.index.has(place);
        !self.forgotten.contains(&place.1.namespace)
            && (chain.head().exists()
                || chain.head().stamp.ms() > self.forgettable_ms
                || !chain.unfinished().is_empty()
                || self.layers[..older].iter().any(has_it))
    }
}

/// Runs merges of up to `limit` bytes.
pub async fn compact(node: Arc<StorageNode>, limit: u64) {
    let mut folded = node.compaction.folded.subscribe();
    let (mut folds, mut erased_at, mut lean) = (0, node.env.now(), Vec::new());
    while folded.changed().await.is_ok() {
        folds += 1;
        let thorough = limit > SMALL_MERGE_BYTES && folds % SURVEY_FOLDS == 0;
        let mut survey = thorough;
        loop {
            let view = View::of(&node);
            let wasteful = if survey { view.survey(&node.files, &mut lean).await } else { None };
            let plan = move || {
                let candidates = Vec::from_iter(view.layers.iter().map(|layer| view.candidate(layer)));
                (wasteful.or_else(|| policy::pick(&candidates, limit)), view)
            };
            let (Some(window), view) = node.env.offload(plan).await else { break };
            survey = false;
            if !merge(&node, &view, window).await {
                break;
            }
        }
        if limit > SMALL_MERGE_BYTES {
            erase(&node, &mut erased_at, thorough).await;
        }
    }
}

/// Rewrites the packs that still hold some of a deleted namespace, are borrowed or lack a sheet, however little that frees.
/// That waits for a `thorough` round, unless it frees much. `paid_through` is the time up to which the rate has been spent.
async fn erase(node: &Arc<StorageNode>, paid_through: &mut Tick, thorough: bool) {
    loop {
        let view = View::of(node);
        let limit = (node.env.now() - *paid_through).as_secs() * ERASE_BYTES_PER_SECOND;
        let look = move || (view.erasable(), thorough || view.has_mostly_borrowed(), view);
        let (due, is_time, view) = node.env.offload(look).await;
        // Time with nothing to do earns nothing, or an heir would rewrite all that it gets just when it has no core to spare.
        let Some((window, bytes)) = due else { return *paid_through = node.env.now() };
        if bytes > limit || !is_time {
            return;
        }
        *paid_through = *paid_through + Duration::from_secs(bytes / ERASE_BYTES_PER_SECOND);
        if !merge(node, &view, window).await {
            return;
        }
    }
}

/// Returns whether it is worth planning another.
async fn merge(node: &Arc<StorageNode>, view: &View, window: Range<usize>) -> bool {
    let inputs = &view.layers[window.clone()];
    if !claim(node, inputs) {
        return true;
    }
    let needed =
        |place: &Place, chain| Some(chain).filter(|chain| view.is_needed(window.start, place, chain));
    let merged = node.pack_writer().unhurried().write(Walk::new(&node.files, inputs).chains(needed)).await;
    if let Err(Fault::Damaged(cause)) = &merged {
        let named = inputs.iter().filter(|input| cause.starts_with(&input.pack.id.stem()));
        let now = node.env.now();
        node.compaction.damaged.lock().extend(named.map(|input| (FileId::clone(&input.pack.id), now)));
    }
    let result = merged.inspect(|merged| node.holdings.write().replace(inputs, merged.clone()));
    inputs.iter().for_each(|input| node.files.forget(&input.pack.id));
    release(node, inputs);
    if let Ok(Some(merged)) = &result {
        node.take_alarms_of(merged.pack.clone()).await;
    }
    result.inspect_err(|cause| tracing::error!(%cause, "could not merge packs")).is_ok()
}

/// Fails if the other worker has taken or merged one of the inputs since they were picked.
pub fn claim(node: &StorageNode, inputs: &[Layer]) -> bool {
    let mut busy = node.compaction.busy.lock();
    let holdings = node.holdings.read();
    let free = inputs.iter().all(|input| !busy.contains(&input.pack.id) && holdings.has(input));
    busy.extend(inputs.iter().filter(|_| free).map(|input| FileId::clone(&input.pack.id)));
    free
}

pub fn release(node: &StorageNode, inputs: &[Layer]) {
    node.compaction.busy.lock().retain(|id| inputs.iter().all(|input| *input.pack.id != *id));
}
