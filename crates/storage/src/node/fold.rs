//! Keeps the log's tail short: folds it into a pack, writes a checkpoint, and trims.
//!
//! The order is what makes a crash at any step harmless. The pack precedes the checkpoint that
//! names it, the checkpoint precedes the segment that points to it, and that segment is saved
//! before a slot is deleted.
//!
//! So is a second segment. A log whose last segment vanishes looks as if that had never been
//! written, and on an idle node that segment would be the only way to all its shards, for days.

use std::{sync::Arc, time::Duration};

use super::{Backlog, Node};
use crate::{
    format::{Checkpoint, Framed, Manifest},
    packs::PackWriter,
};

/// Segments without records, as a lapsed lease makes, are trimmed once there are this many.
const IDLE_SLOTS: u64 = 16;
const CACHE_GENERATION: Duration = Duration::from_secs(15);

impl Node {
    pub(super) fn tail_is_long(&self) -> bool {
        let backlog = self.backlog.borrow();
        backlog.applied_bytes - backlog.folded_bytes >= self.options.fold_bytes
            || backlog.applied_through.0 - backlog.folded_through.0 >= self.options.fold_slots
    }

    async fn fold_tail(&self) -> Backlog {
        let (frozen, at) = {
            let mut holdings = self.holdings.write();
            (holdings.freeze(), *self.backlog.borrow())
        };
        let mut chains = frozen.chains().peekable();
        let mut layer = None;
        if chains.peek().is_some() {
            let id = self.pins.lock().new_file();
            let written = PackWriter::new(&self.files, &self.bucket, id).write(chains).await;
            layer = written.expect("a fold reads only memory");
        }
        self.holdings.write().thaw(layer);
        self.backlog.send_modify(|backlog| {
            (backlog.folded_through, backlog.folded_bytes) = (at.applied_through, at.applied_bytes);
        });
        self.compaction.consider();
        self.env.offload(move || drop(frozen)).await;
        at
    }

    /// The manifest is read first. A file that it doesn't name, and that a later one will, is then
    /// either pinned by its writer or not yet numbered.
    fn checkpoint(&self, folded: Backlog) -> Checkpoint {
        let manifest = self.holdings.read().manifest.clone();
        let mut pins = self.pins.lock();
        let pinned = pins.pinned().into_iter().collect();
        Checkpoint { manifest, replay_from: folded.applied_through, pinned, next_number: pins.next_number() }
    }
}

/// What is remembered of the last checkpoint. It must not pin the packs that it names.
#[derive(Default, PartialEq)]
struct Summary {
    manifest: bytes::Bytes,
    pinned: Vec<crate::format::FileId>,
}

pub async fn fold(node: Arc<Node>) {
    let Node { env, options, .. } = &*node;
    let mut last = Summary { manifest: Manifest::default().to_frame(), pinned: Vec::new() };
    let (mut replay_from, mut aged) = (leasehold_model::Slot(0), env.now());
    loop {
        drop(env.timeout(options.fold_interval, node.fold_now.notified()).await);
        if env.now() - aged >= CACHE_GENERATION {
            node.files.age_cache();
            aged = env.now();
        }
        let mut checkpoint = node.checkpoint(node.fold_tail().await);
        let summary;
        (summary, checkpoint) = env
            .offload(move || {
                let summary =
                    Summary { manifest: checkpoint.manifest.to_frame(), pinned: checkpoint.pinned.clone() };
                (summary, checkpoint)
            })
            .await;
        if summary == last && checkpoint.replay_from.0 - replay_from.0 < IDLE_SLOTS.min(options.fold_slots) {
            continue;
        }
        (last, replay_from) = (summary, checkpoint.replay_from);
        let id = node.pins.lock().new_file();
        let frame = env.offload(move || checkpoint.to_frame()).await;
        node.files.write_manifest(&node.bucket, &id, frame).await;
        let slot = node.outbox.announce(id.number);
        node.backlog_until(|backlog| backlog.applied_through > slot).await;
        let witness = node.outbox.fresh_slot();
        node.backlog_until(|backlog| backlog.applied_through > witness).await;
        if let Err(cause) = node.writer.trim(replay_from).await {
            tracing::debug!(%cause, "could not trim the log; the next fold will");
        }
    }
}
