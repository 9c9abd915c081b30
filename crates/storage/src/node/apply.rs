//! Follows the saved batches: opens the gates, and then applies the records.

use std::sync::Arc;

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_model::{Slot, Task, Tick};
use leasehold_timing::saves;
use tokio::sync::mpsc;

use super::{Storage, StorageNode};
use crate::{
    Deposed,
    format::Record,
    times::{CHECK_AHEAD_EVERY, LEAST_PATIENCE},
};

const MOST_CHECKS_AHEAD: usize = 8;

/// A batch on its way. Holders' back-pressure bounds how many bytes of these there are.
pub struct Sent {
    pub number: Slot,
    /// The slot of the node's own log, if this batch is the last in it.
    pub slot: Option<Slot>,
    pub records: Vec<Record>,
    pub bytes: u64,
    pub at: Tick,
}

impl Storage {
    /// How far the log holds saved records. Kept outside the log, it shows when the store has lost the
    /// log's last puts.
    pub fn needed_slots(&self) -> Slot {
        self.node.backlog.borrow().needed_slots
    }

    /// The number of the last checkpoint that counts, for a sweep that may not read this log.
    pub fn last_checkpoint(&self) -> Option<u64> {
        self.node.backlog.borrow().checkpoint
    }
}

/// A look for the seal's second mark. It covers the batches that were saved, or had landed, when it was sent.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct SealCheck {
    sent: Tick,
    saved_through: Slot,
}

#[derive(Default)]
struct SealChecks {
    running: FuturesUnordered<Task<Result<SealCheck, Deposed>>>,
    last_sent: SealCheck,
    last_passed: SealCheck,
}

impl SealChecks {
    fn send(&mut self, node: &Arc<StorageNode>) {
        let check = SealCheck { sent: node.env.now(), saved_through: node.saved.borrow().through };
        let marked = node.clone().check_mark();
        self.running.push(node.env.task(async move { marked.await.map(|()| check) }));
        self.last_sent = check;
    }
}

impl StorageNode {
    /// Waits until a batch is saved. Without a lease, the store may have let it replace a seal, so
    /// the node looks for the seal's second mark too.
    async fn confirm(self: &Arc<Self>, batch: &Sent, checks: &mut SealChecks) -> Result<(), Deposed> {
        let mut saved = self.saved.subscribe();
        let mut until_saved = async || drop(saved.wait_for(|saved| saved.through > batch.number).await);
        if batch.slot.is_none() {
            let overdue_at = batch.at + LEAST_PATIENCE.max(3 * self.writer.typical_put());
            if self.env.timeout(overdue_at - self.env.now(), until_saved()).await.is_err() {
                metrics::counter!("leasehold_storage_overdue_batches_total").increment(1);
                self.outbox.fall_back(batch.number);
            }
        }
        let mut ahead_at = batch.at + CHECK_AHEAD_EVERY;
        loop {
            let is_saved = self.saved.borrow().through > batch.number;
            let is_leased = self.is_leased(&self.standing.borrow());
            let landed = batch.slot.filter(|_| !is_leased).and_then(|slot| self.writer.landed_by(slot));
            let covers = |check: SealCheck| {
                check.saved_through > batch.number || landed.is_some_and(|landed| check.sent > landed)
            };
            if is_saved && (is_leased || covers(checks.last_passed)) {
                return Ok(());
            }
            ahead_at = ahead_at.max(checks.last_sent.sent + CHECK_AHEAD_EVERY);
            let is_due = ahead_at <= self.env.now();
            if is_due {
                ahead_at = self.env.now() + CHECK_AHEAD_EVERY;
            }
            if (is_saved && !covers(checks.last_sent))
                || (is_due && !is_leased && checks.running.len() < MOST_CHECKS_AHEAD)
            {
                checks.send(self);
            }
            tokio::select! {
                biased;
                Some(check) = checks.running.next() => checks.last_passed = checks.last_passed.max(check?),
                () = until_saved(), if !is_saved => {}
                () = self.env.sleep_until(ahead_at) => {}
            }
        }
    }
}

pub async fn apply(node: Arc<StorageNode>, mut sent: mpsc::UnboundedReceiver<Sent>) {
    let mut checks = SealChecks::default();
    while let Some(batch) = sent.recv().await {
        if node.confirm(&batch, &mut checks).await.is_err() {
            tracing::warn!("this node's log has been sealed");
            return node.stop();
        }
        let Sent { number, slot, records, bytes, at } = batch;
        let took = node.env.now() - at;
        saves::saved(number, took);
        node.standing.send_modify(|standing| standing.saved_through = number.next());
        metrics::histogram!("leasehold_storage_segment_seconds").record(took);

        let mut holdings = node.holdings.write();
        node.alarms.follow(&records);
        node.recorder.apply(&mut holdings, records);
        // Under the lock, so that a fold sees the holdings and their position together.
        node.backlog.send_modify(|backlog| {
            (backlog.applied_through, backlog.is_mid_segment) = (number.next(), slot.is_none());
            backlog.applied_slots = slot.map_or(backlog.applied_slots, Slot::next);
            backlog.applied_bytes += bytes;
        });
        if let Some(fold) = node.freeze_wanted.lock().take_if(|_| slot.is_some()) {
            drop(fold.send((node.recorder.freeze(&mut holdings), *node.backlog.borrow())));
        }
        drop(holdings);

        node.grants.applied(number);
        if node.tail_is_long() {
            node.fold_now.notify_one();
        }
    }
}
