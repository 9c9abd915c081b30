//! Keeps the log's tail short: folds it into a pack, writes a checkpoint, and trims.
//!
//! The order is what makes a crash at any step harmless. The pack precedes the checkpoint that
//! names it, the checkpoint precedes the segment that points to it, and that segment is saved
//! before a slot is deleted.
//!
//! So is a second segment. A log whose last segment vanishes looks as if that had never been
//! written, and on an idle node that segment would be the only way to all its shards, for days.

use std::sync::Arc;

use leasehold_model::{Slot, flaw};
use tokio::sync::{oneshot, watch};

use super::{Backlog, StorageNode};
use crate::{
    format::{Checkpoint, Framed, Manifest},
    holdings::Frozen,
    times::CACHE_GENERATION,
};

/// Segments without records, as a lapsed lease makes, are trimmed once there are this many.
const IDLE_SLOTS: u64 = 16;
/// With scribes the log grows by a slot a second, and a fold's eight puts would be most of the node's.
/// So it folds only once in this many intervals, unless its tail is large.
const INTERVALS_WITH_SCRIBES: u32 = 3;

impl StorageNode {
    pub(super) fn tail_is_long(&self) -> bool {
        let backlog = self.backlog.borrow();
        backlog.applied_bytes - backlog.folded_bytes >= self.options.fold_bytes
            || backlog.applied_slots.0 - backlog.folded_slots.0 >= self.options.fold_slots
    }

    /// Waits until an heir would find the packs that the node has now. Merges are in no log.
    pub(super) async fn save_checkpoint(&self) {
        let (wanted, saved) = oneshot::channel();
        self.compaction.checkpoint_wanted.lock().push(wanted);
        self.fold_now.notify_one();
        _ = saved.await;
    }

    /// A replay starts at a slot, so a fold must end with the last batch of one.
    async fn freeze(&self) -> (Frozen, Backlog) {
        let (wanted, frozen) = oneshot::channel();
        {
            let mut holdings = self.holdings.write();
            let at = *self.backlog.borrow();
            if !at.is_mid_segment || flaw("fold-mid-segment") {
                return (self.recorder.freeze(&mut holdings), at);
            }
            *self.freeze_wanted.lock() = Some(wanted);
        }
        self.outbox.fresh_segment();
        frozen.await.expect("the node keeps the request until it is met")
    }

    /// For a release, which can't wait for the three puts with which an earlier fold ends. The fold is a task of its own, since
    /// it must not be left half done.
    pub(super) async fn fold_through(self: &Arc<Self>, batch: Slot) {
        let node = self.clone();
        self.spawn(async move {
            let _folding = node.folding.lock().await;
            if node.backlog.borrow().folded_through <= batch {
                node.fold_tail().await;
            }
        });
        self.backlog_until(|backlog| backlog.folded_through > batch).await;
    }

    async fn fold_tail(self: &Arc<Self>) -> Backlog {
        let (frozen, at) = self.freeze().await;
        let mut layer = None;
        if !frozen.is_empty() {
            let id = self.pins.lock().new_file();
            let folded = self.record_fold(&id);
            layer = self.writer_of(id).write(frozen.chains()).await.expect("a fold reads only memory");
            _ = folded.send(layer.clone());
        }
        self.holdings.write().thaw(layer.clone());
        self.backlog.send_modify(|backlog| {
            (backlog.folded_through, backlog.folded_bytes) = (at.applied_through, at.applied_bytes);
            backlog.folded_slots = at.applied_slots;
        });
        self.compaction.consider();
        // The commits have set the alarms of a pack that is all in memory, and nothing drops those.
        if let Some(layer) = layer.filter(|layer| !layer.pack.index.sheets.is_empty()) {
            self.take_alarms_of(layer.pack).await;
        }
        self.env.offload(move || drop(frozen)).await;
        at
    }

    /// The manifest is read first. A file that it doesn't name, and that a later one will, is then
    /// either pinned by its writer or not yet numbered.
    fn checkpoint(&self, folded: Backlog) -> Checkpoint {
        let manifest = self.holdings.read().manifest.clone();
        let mut pins = self.pins.lock();
        let pinned = pins.pinned().into_iter().collect();
        Checkpoint { manifest, replay_from: folded.applied_slots, pinned, next_number: pins.next_number() }
    }
}

/// What is remembered of the last checkpoint. It must not pin the packs that it names.
#[derive(Default, PartialEq)]
struct Summary {
    manifest: bytes::Bytes,
    pinned: Vec<crate::format::FileId>,
}

/// Releases and writers wait for folds, so those must not wait for a delete.
async fn trim(node: Arc<StorageNode>, mut below: watch::Receiver<Slot>) {
    while below.changed().await.is_ok() {
        let below = *below.borrow_and_update();
        if let Err(cause) = node.writer.trim_gradually(below).await {
            tracing::debug!(%cause, "could not trim the log; the next fold will");
        }
    }
}

pub async fn fold(node: Arc<StorageNode>) {
    let trim_below = watch::Sender::default();
    node.spawn(trim(node.clone(), trim_below.subscribe()));
    let StorageNode { env, options, .. } = &*node;
    let mut last = Summary { manifest: Manifest::default().to_frame(), pinned: Vec::new() };
    let (mut replay_from, mut aged) = (Slot(0), env.now());
    let mut intervals = 0;
    loop {
        let is_asked = env.timeout(options.fold_interval, node.fold_now.notified()).await.is_ok();
        if env.now() - aged >= CACHE_GENERATION {
            node.files.age_cache();
            aged = env.now();
        }
        intervals += 1;
        if !is_asked && intervals < INTERVALS_WITH_SCRIBES && node.scribes.are_used() {
            node.compaction.consider();
            continue;
        }
        intervals = 0;
        let waiters = std::mem::take(&mut *node.compaction.checkpoint_wanted.lock());
        let (mut checkpoint, recorded) = {
            let _folding = node.folding.lock().await;
            (node.checkpoint(node.fold_tail().await), node.recorder.folds())
        };
        let summary;
        (summary, checkpoint) = env
            .offload(move || {
                let summary =
                    Summary { manifest: checkpoint.manifest.to_frame(), pinned: checkpoint.pinned.clone() };
                (summary, checkpoint)
            })
            .await;
        if waiters.is_empty()
            && summary == last
            && recorded.secured == recorded.begun
            && checkpoint.replay_from.0 - replay_from.0 < IDLE_SLOTS.min(options.fold_slots)
        {
            continue;
        }
        (last, replay_from) = (summary, checkpoint.replay_from);
        let id = node.pins.lock().new_file();
        let frame = env.offload(move || checkpoint.to_frame()).await;
        node.files.write_manifest(&node.bucket, &id, frame).await;
        metrics::counter!("leasehold_storage_checkpoints_total").increment(1);
        node.recorder.until_written(recorded.begun).await;
        node.restate_away();
        node.until_logged(node.outbox.announce(id.number)).await;
        let witness = node.outbox.fresh_segment();
        node.until_logged(witness).await;
        node.backlog.send_modify(|backlog| backlog.checkpoint = Some(id.number));
        node.recorder.secure(recorded.begun);
        waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
        trim_below.send_replace(replay_from);
    }
}
