//! Merges packs in the background. One worker takes only small merges, so that fresh packs never
//! pile up behind a large one.
//!
//! A damaged pack is never merged away: it stays in the bucket to be repaired, and merges go on
//! either side of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use leasehold_bucket::BucketUrl;
use leasehold_model::{NamespaceId, Tick};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::{
    StorageNode,
    policy::{self, Candidate},
};
use crate::{
    Fault,
    format::{FileId, Layer, Place},
    packs::{Chain, Link, PackWriter, Walk},
};

pub const SMALL_MERGE_BYTES: u64 = 64 << 20;
/// How long a damaged pack is left alone before a merge tries it again.
const QUARANTINE: Duration = Duration::from_secs(600);
/// Looking for overwritten and deleted data walks every index, so it is done once in so many folds.
const SURVEY_FOLDS: u32 = 8;
/// Packs are rewritten just to erase a deleted namespace, or to let a borrowed one go, at no more than this rate, on average.
const ERASE_BYTES_PER_SECOND: u64 = 4 << 20;
/// What a patch takes beyond the bytes of its files.
const PATCH_OVERHEAD_BYTES: u64 = 256;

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
}

impl View {
    fn of(node: &StorageNode) -> Self {
        let Compaction { busy, damaged, forgotten, .. } = &node.compaction;
        // Read before the layers, so that the inputs of a merge that ends in between aren't free.
        let mut unavailable = busy.lock().clone();
        damaged.lock().retain(|_, since| node.env.now() - *since < QUARANTINE);
        unavailable.extend(damaged.lock().keys().cloned());
        let layers = node.holdings.read().manifest.layers.clone();
        let [bucket, control] = [&node.bucket, node.files.buckets.control()].map(|it| it.url().clone());
        Self { layers, unavailable, forgotten: forgotten.lock().clone(), bucket, control }
    }

    fn is_free(&self, layer: &Layer) -> bool {
        !self.unavailable.contains(&layer.pack.id)
    }

    fn candidate(&self, layer: &Layer) -> Candidate {
        let shards = layer.pack.entries.chunk_by(|a, b| a.place.0 == b.place.0);
        let ours = shards.filter(|entries| layer.shards.contains(entries[0].place.0)).flatten();
        let live = ours.filter(|entry| !self.forgotten.contains(&entry.place.1.namespace));
        let live = live.map(|entry| entry.bytes.end - entry.bytes.start).sum();
        Candidate { live, stored: layer.pack.patch_bytes(), free: self.is_free(layer) }
    }

    /// Finds neighbours that hold mostly bytes which have since been overwritten or deleted.
    fn survey(&self) -> Option<Range<usize>> {
        let mut start = 0;
        self.layers.split(|layer| !self.is_free(layer)).find_map(|run| {
            let window = start..start + run.len().min(policy::MAX_INPUTS);
            start += run.len() + 1;
            let (mut needed, mut stored) = (0, 0);
            for (_, chain) in Walk::new(&self.layers[window.clone()]) {
                let bytes = chain.finished().iter().map(Link::stored_bytes).sum::<u64>();
                let merged = chain.head().size + PATCH_OVERHEAD_BYTES;
                needed += if chain.finished().len() > 1 { bytes.min(merged) } else { bytes };
                stored += bytes;
            }
            policy::is_wasteful(needed, stored).then_some(window)
        })
    }

    /// Whether this node would otherwise keep alive what it has no use for: a pack in any bucket but its own, which may
    /// be retired, fail apart or lie outside a jurisdiction, or other owners' shards, whose deletions it can't see.
    fn is_borrowed(&self, layer: &Layer) -> bool {
        let Candidate { live, stored, .. } = self.candidate(layer);
        live < stored || *layer.pack.id.bucket.as_ref().unwrap_or(&self.control) != self.bucket
    }

    /// Finds a pack of at most `limit` live bytes that holds some of a deleted namespace, or else is borrowed. The newest
    /// goes first, so that what is left of an object is always the start of its history.
    fn erasable(&self, limit: u64) -> Option<(Range<usize>, u64)> {
        let is_tainted = |layer: &Layer| {
            let mut places = layer.pack.entries.iter().map(|entry| &entry.place);
            places
                .any(|(shard, key)| self.forgotten.contains(&key.namespace) && layer.shards.contains(*shard))
        };
        let layers = || self.layers.iter().enumerate().rev().filter(|(_, layer)| self.is_free(layer));
        let tainted = layers().find(|(_, layer)| !self.forgotten.is_empty() && is_tainted(layer));
        let (index, layer) = tainted.or_else(|| layers().find(|(_, layer)| self.is_borrowed(layer)))?;
        let live = self.candidate(layer).live;
        (live <= limit).then_some((index..index + 1, live))
    }

    /// A deleted object leaves no trace once there is nothing older for its last step to hide.
    fn is_needed(&self, older: usize, place: &Place, chain: &Chain) -> bool {
        let has_it =
            |layer: &Layer| layer.shards.contains(place.0) && layer.pack.entries_of(place).count() > 0;
        !self.forgotten.contains(&place.1.namespace)
            && (chain.head().exists()
                || !chain.unfinished().is_empty()
                || self.layers[..older].iter().any(has_it))
    }
}

/// Runs merges of up to `limit` bytes.
pub async fn compact(node: Arc<StorageNode>, limit: u64) {
    let mut folded = node.compaction.folded.subscribe();
    let (mut folds, mut erased_at) = (0, node.env.now());
    while folded.changed().await.is_ok() {
        folds += 1;
        let thorough = limit > SMALL_MERGE_BYTES && folds % SURVEY_FOLDS == 0;
        let mut survey = thorough;
        loop {
            let view = View::of(&node);
            let plan = move || {
                let candidates = Vec::from_iter(view.layers.iter().map(|layer| view.candidate(layer)));
                let wasteful = if survey { view.survey() } else { None };
                (wasteful.or_else(|| policy::pick(&candidates, limit)), view)
            };
            let (Some(window), view) = node.env.offload(plan).await else { break };
            survey = false;
            if !merge(&node, &view, window).await {
                break;
            }
        }
        if thorough {
            erase(&node, &mut erased_at).await;
        }
    }
}

/// Rewrites the packs that still hold some of a deleted namespace or are borrowed, however little that frees.
/// `paid_through` is the time up to which the rate has been spent.
async fn erase(node: &StorageNode, paid_through: &mut Tick) {
    loop {
        let view = View::of(node);
        let limit = (node.env.now() - *paid_through).as_secs() * ERASE_BYTES_PER_SECOND;
        let (Some((window, bytes)), view) = node.env.offload(move || (view.erasable(limit), view)).await
        else {
            return;
        };
        *paid_through = *paid_through + Duration::from_secs(bytes / ERASE_BYTES_PER_SECOND);
        if !merge(node, &view, window).await {
            return;
        }
    }
}

/// Returns whether it is worth planning another.
async fn merge(node: &StorageNode, view: &View, window: Range<usize>) -> bool {
    let inputs = &view.layers[window.clone()];
    if !claim(node, inputs) {
        return true;
    }
    let chains = Walk::new(inputs).filter(|(place, chain)| view.is_needed(window.start, place, chain));
    let id = node.pins.lock().new_file();
    let merged = PackWriter::new(&node.files, &node.bucket, id).unhurried().write(chains).await;
    if let Err(Fault::Damaged(cause)) = &merged {
        let named = inputs.iter().filter(|input| cause.starts_with(&input.pack.id.stem()));
        let now = node.env.now();
        node.compaction.damaged.lock().extend(named.map(|input| (FileId::clone(&input.pack.id), now)));
    }
    let result = merged.map(|merged| node.holdings.write().replace(inputs, merged));
    inputs.iter().for_each(|input| node.files.forget(&input.pack.id));
    release(node, inputs);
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
