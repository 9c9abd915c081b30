//! Follows the saved batches: opens the gates, and then applies the records.

use std::{sync::Arc, time::Duration};

use leasehold_model::{Slot, Tick};
use tokio::sync::mpsc;

use super::{Storage, StorageNode};
use crate::{Deposed, format::Record};

/// Scribes get at least this long to answer for a batch, before the node's own log takes it.
const LEAST_PATIENCE: Duration = Duration::from_millis(50);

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

impl StorageNode {
    /// Waits until a batch is saved. Without a lease, the store may have let it replace a seal, so
    /// the node looks for the seal's second mark too. One look covers every batch saved before it.
    async fn confirm(&self, batch: &Sent, unsealed_through: &mut Slot) -> Result<(), Deposed> {
        let mut saved = self.saved.subscribe();
        let mut until_saved = async || drop(saved.wait_for(|saved| saved.through > batch.number).await);
        if batch.slot.is_none() {
            let overdue_at = batch.at + LEAST_PATIENCE.max(3 * self.writer.typical_put());
            if self.env.timeout(overdue_at - self.env.now(), until_saved()).await.is_err() {
                metrics::counter!("leasehold_storage_overdue_batches_total").increment(1);
                self.outbox.fall_back(batch.number);
            }
        }
        until_saved().await;
        if batch.number >= *unsealed_through && !self.is_leased(&self.standing.borrow()) {
            *unsealed_through = self.saved.borrow().through;
            if self.writer.log().is_being_sealed().await {
                return Err(Deposed);
            }
        }
        Ok(())
    }
}

pub async fn apply(node: Arc<StorageNode>, mut sent: mpsc::UnboundedReceiver<Sent>) {
    let mut unsealed_through = Slot(0);
    while let Some(batch) = sent.recv().await {
        if node.confirm(&batch, &mut unsealed_through).await.is_err() {
            tracing::warn!("this node's log has been sealed");
            return node.stop();
        }
        let Sent { number, slot, records, bytes, at } = batch;
        node.standing.send_modify(|standing| standing.saved_through = number.next());
        metrics::histogram!("leasehold_storage_segment_seconds").record(node.env.now() - at);

        node.alarms.follow(&records);
        let mut holdings = node.holdings.write();
        records.into_iter().for_each(|record| holdings.apply(record));
        // Under the lock, so that a fold sees the holdings and their position together.
        node.backlog.send_modify(|backlog| {
            (backlog.applied_through, backlog.is_mid_segment) = (number.next(), slot.is_none());
            backlog.applied_slots = slot.map_or(backlog.applied_slots, Slot::next);
            backlog.applied_bytes += bytes;
        });
        if let Some(fold) = node.freeze_wanted.lock().take_if(|_| slot.is_some()) {
            drop(fold.send((holdings.freeze(), *node.backlog.borrow())));
        }
        drop(holdings);

        node.grants.applied(number);
        if node.tail_is_long() {
            node.fold_now.notify_one();
        }
    }
}
