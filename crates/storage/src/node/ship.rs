//! Sends batches on their way to the bucket.
//!
//! A batch is sent as soon as something waits for it, and the log's window and the budget of puts allow. So a write
//! on an idle node costs one round trip, and batches grow by themselves as the node gets busy or the store slows.
//!
//! With no scribes each batch is a segment of the node's own log. With scribes or followers it goes to
//! them, and the own log takes about a second's batches at a time.

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use leasehold_model::{Slot, Tick, flaw};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::{
    StorageNode,
    apply::Sent,
    budget::Budget,
    outbox::{BATCH_BYTES, Batch},
    scribes::{
        courier::{Errand, ScribeLog},
        format::{Bundle, Parcel, Roster, Saver},
    },
};
use crate::{
    format::{Framed, Record, Segment, Touched},
    times::{EMPTY_GAP, FALLBACK_GAP, UNLOGGED_FOR, UNSAVED_BEHIND_FOLLOWERS, UNWANTED_FOR},
};

/// A larger batch is encoded away from other tasks.
pub const INLINE_BYTES: u64 = 128 << 10;
/// A larger one goes to no scribe, where it would delay other nodes' batches.
const SHARED_BYTES: usize = 256 << 10;

/// The batches since the last segment.
#[derive(Default)]
struct Unlogged {
    since: Option<Tick>,
    frames: Vec<Bytes>,
    bytes: u64,
    touched: Vec<Touched>,
    /// It has records or a new roster, so that to lose it would matter.
    is_needed: bool,
}

/// A segment on its way.
struct Cut {
    slot: Slot,
    next_batch: Slot,
    is_needed: bool,
}

struct Shipper {
    node: Arc<StorageNode>,
    errands: UnboundedSender<Errand>,
    cuts: UnboundedSender<Cut>,
    roster: Vec<Arc<ScribeLog>>,
    /// Only a flaw sends to it.
    old_roster: Option<Vec<Arc<ScribeLog>>>,
    unlogged: Unlogged,
    /// What the last segment touched, and when it was sent.
    previous: Vec<Touched>,
    last_cut: Tick,
    /// The segments that name followers and may be unsaved, and when each was sent.
    followed: VecDeque<(Slot, Tick)>,
}

pub async fn ship(node: Arc<StorageNode>, sent: UnboundedSender<Sent>, errands: UnboundedSender<Errand>) {
    let StorageNode { env, outbox, writer, options, .. } = &*node;
    let mut budget = Budget::new(options);
    let (cuts, to_follow) = unbounded_channel();
    node.spawn(follow_log(node.clone(), to_follow));
    let (roster, old_roster, unlogged, previous, last_cut, followed, mut last_sent) = Default::default();
    let mut shipper = Shipper {
        node: node.clone(),
        errands,
        cuts,
        roster,
        old_roster,
        unlogged,
        previous,
        last_cut,
        followed,
    };
    loop {
        let is_alone = shipper.roster.is_empty();
        let Ok(()) = (if is_alone { writer.unhindered().await } else { writer.room().await }) else { return };
        if let Some(slot) = shipper.slot_far_behind() {
            let Ok(()) = writer.saved(slot).await else { return };
            continue;
        }
        let (is_empty, gap) = (outbox.first_is_empty(), if is_alone { writer.gap() } else { Duration::ZERO });
        let due = match is_empty {
            Some(true) => Some(budget.next_put().max(last_sent + gap.max(EMPTY_GAP))),
            Some(false) => Some(budget.next_put().max(last_sent + gap)),
            None => shipper.cut_due(),
        };
        let Some(due) = due else {
            outbox.filled.notified().await;
            continue;
        };
        if is_empty == Some(false) && outbox.first_is_wanted().now_or_never().is_none() {
            drop(env.timeout(UNWANTED_FOR, outbox.first_is_wanted()).await);
        }
        if due > env.now() {
            if is_empty != Some(false) {
                // A commit that joins the batch need not wait.
                drop(env.timeout(due - env.now(), outbox.filled.notified()).await);
                continue;
            }
            env.sleep_until(due).await;
        }
        let batch = shipper.send_next().await;
        last_sent = batch.at;
        match batch.slot {
            Some(_) => budget.spend_on_put(batch.at),
            None => budget.spend_on_message(batch.at),
        }
        drop(sent.send(batch));
    }
}

impl Shipper {
    fn saver(&self) -> Saver {
        self.roster.first().map(|shared| shared.saver).unwrap_or_default()
    }

    /// A slot that must be saved before followers are sent any more.
    fn slot_far_behind(&mut self) -> Option<Slot> {
        let saved_through =
            self.followed.front().map(|_| self.node.writer.progress().borrow().saved_through)?;
        self.followed.retain(|(slot, _)| *slot >= saved_through);
        let (slot, cut_at) = *self.followed.front()?;
        (self.node.env.now() - cut_at >= UNSAVED_BEHIND_FOLLOWERS).then_some(slot)
    }

    fn cut_due(&self) -> Option<Tick> {
        let usual = self.unlogged.since? + UNLOGGED_FOR;
        Some(if self.node.outbox.is_falling_back() { usual.min(self.last_cut + FALLBACK_GAP) } else { usual })
    }

    async fn send_next(&mut self) -> Sent {
        let (node, env) = (self.node.clone(), self.node.env.clone());
        let (number, Batch { records, bytes, is_urgent, roster }, checkpoint) = node.outbox.take();
        let is_alone = self.roster.is_empty() && roster.is_none();
        let segment = match is_alone {
            true => Segment { checkpoint, previous: mem::take(&mut self.previous), records },
            false => Segment { checkpoint: None, previous: Vec::new(), records },
        };
        let encode = move || (segment.to_frame(), segment.touched(), segment.records);
        let (frame, touched, records) =
            if bytes > INLINE_BYTES { env.offload(encode).await } else { encode() };
        metrics::counter!("leasehold_storage_records_total").increment(records.len() as u64);
        self.unlogged.touched.extend(touched);
        self.unlogged.is_needed |= !records.is_empty() || roster.is_some();
        if is_alone {
            let slot = Some(self.cut(number, frame));
            return Sent { number, slot, records, bytes, at: env.now() };
        }

        // A batch that no scribe gets is confirmed by the own log alone, and holds up all after it.
        let is_only_commits =
            records.iter().all(|record| matches!(record, Record::Commit(_) | Record::Stragglers(_)));
        let is_shared = roster.is_none() && is_only_commits && frame.len() <= SHARED_BYTES;
        if is_shared {
            self.share(self.old_roster.as_ref().unwrap_or(&self.roster), number, &frame);
        }
        let is_change = roster.is_some();
        let old = roster.map(|new| mem::replace(&mut self.roster, new));
        if is_change && flaw("roster-counts-unsaved") {
            self.share(&self.roster, number, &frame);
        } else if is_change && flaw("roster-without-batches") {
            self.unlogged.frames.clear();
        }
        self.unlogged.since.get_or_insert(env.now());
        self.unlogged.frames.push(frame);
        self.unlogged.bytes += bytes;
        let is_due = self.unlogged.bytes >= BATCH_BYTES || self.cut_due() <= Some(env.now());
        let mut slot = None;
        if is_due || is_urgent || !is_shared {
            let logs = self.roster.iter().map(|shared| (shared.log, Slot(shared.saved_slots.load(Relaxed))));
            let roster = Roster { next_batch: number.next(), logs: logs.collect(), saver: self.saver() };
            let (previous, batches) = (mem::take(&mut self.previous), mem::take(&mut self.unlogged.frames));
            let encode = move || Bundle { checkpoint, previous, roster, batches }.into_payload();
            let frame = if self.unlogged.bytes > INLINE_BYTES { env.offload(encode).await } else { encode() };
            slot = Some(self.cut(number, frame));
            self.old_roster = old.filter(|_| flaw("old-roster-counts"));
        }
        Sent { number, slot, records, bytes, at: env.now() }
    }

    fn share(&self, logs: &[Arc<ScribeLog>], number: Slot, frame: &Bytes) {
        for (index, shared) in logs.iter().enumerate() {
            shared.sent.store(number.next().0, Relaxed);
            drop(
                self.errands.send((
                    shared.clone(),
                    Some(Parcel { number, frame: frame.clone(), is_second: index > 0 }),
                )),
            );
        }
    }

    /// Sends the segment that ends with the batch `last`.
    fn cut(&mut self, last: Slot, payload: Bytes) -> Slot {
        metrics::counter!("leasehold_storage_segments_total").increment(1);
        metrics::counter!("leasehold_storage_logged_bytes_total").increment(payload.len() as u64);
        let slot = self.node.writer.append(payload);
        let Unlogged { mut touched, is_needed, .. } = mem::take(&mut self.unlogged);
        touched.sort();
        touched.dedup();
        (self.previous, self.last_cut) = (touched, self.node.env.now());
        if self.saver() == Saver::Follower {
            self.followed.push_back((slot, self.last_cut));
        }
        self.node.outbox.note_cut(last.next());
        drop(self.cuts.send(Cut { slot, next_batch: last.next(), is_needed }));
        slot
    }
}

async fn follow_log(node: Arc<StorageNode>, mut cuts: UnboundedReceiver<Cut>) {
    while let Some(Cut { slot, next_batch, is_needed }) = cuts.recv().await {
        if node.writer.saved(slot).await.is_err() {
            tracing::warn!(%slot, "this node's log has been sealed");
            return node.stop();
        }
        if is_needed {
            // Nobody waits for this.
            node.backlog.send_if_modified(|backlog| (backlog.needed_slots = slot.next(), false).1);
        }
        node.saved.send_modify(|saved| saved.log(next_batch));
    }
}
