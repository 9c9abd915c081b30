//! Carries an owner's batches to its scribes or followers, all from one task, and counts their receipts.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_model::{Address, Slot, flaw};
use leasehold_timing::saves;
use tokio::sync::mpsc;

use super::format::{Delivery, Message, Parcel, Receipt, Saver, SharedLogId};
use crate::{follower::format::ToFollower, node::StorageNode, times::SILENCE};

/// Which batches are saved, in places that a sealer will wait for.
#[derive(Default)]
pub struct Saved {
    /// Those below this one are in the saved prefix of the node's own log.
    pub logged: Slot,
    /// Those below this one are there, or have enough receipts.
    pub through: Slot,
    /// How many more receipts each later batch needs, if it has any.
    lacking: BTreeMap<Slot, usize>,
}

impl Saved {
    pub fn log(&mut self, through: Slot) {
        (self.logged, self.through) = (through, self.through.max(through));
        self.lacking.retain(|batch, _| *batch >= through);
        self.advance();
    }

    /// A batch is sent once to each member of one roster, so no two of its receipts are from the same.
    fn count(&mut self, batch: Slot, saver: Saver) -> bool {
        if batch >= self.through {
            let needed = if flaw("one-follower-confirms") { 1 } else { saver.receipts_needed() };
            let lacking = self.lacking.entry(batch).or_insert(needed);
            *lacking = lacking.saturating_sub(1);
        }
        self.advance()
    }

    fn advance(&mut self) -> bool {
        let before = self.through;
        while self.lacking.get(&self.through) == Some(&0) {
            self.lacking.remove(&self.through);
            self.through = self.through.next();
        }
        self.through > before
    }
}

/// One shared log or stream, as an owner knows it.
pub struct ScribeLog {
    pub saver: Saver,
    pub log: SharedLogId,
    pub address: Address,
    pub saved_slots: AtomicU64,
    /// The scribe was sent no batch from this one on.
    pub sent: AtomicU64,
    /// It knows that the owner's log holds the batches below this one.
    pub told: AtomicU64,
    pub is_sealed: AtomicBool,
    pub has_failed: AtomicBool,
}

impl ScribeLog {
    pub fn new(saver: Saver, log: SharedLogId, address: Address, saved: Slot) -> Arc<Self> {
        let (sent, told, is_sealed, has_failed) = Default::default();
        Arc::new(Self { saver, log, address, saved_slots: saved.0.into(), sent, told, is_sealed, has_failed })
    }
}

/// With no batch, it only tells the scribe what it may drop.
pub type Errand = (Arc<ScribeLog>, Option<Parcel>);

impl StorageNode {
    /// Returns what the scribe was told of the owner's log, and its answer.
    pub(super) async fn deliver(
        &self,
        saver: Saver,
        log: SharedLogId,
        address: &Address,
        batch: Option<Parcel>,
    ) -> Option<(Slot, Receipt)> {
        let transport = self.scribes.advice()?.transport.clone();
        let logged = match &*self.saved.borrow() {
            saved if flaw("trim-confirmed") => saved.through,
            _ if flaw("trim-being-put") => self.outbox.cut_through(),
            saved => saved.logged,
        };
        let bytes = batch.as_ref().map_or(0, |batch| batch.frame.len());
        let needed_slots = self.backlog.borrow().needed_slots;
        let delivery = Delivery { log, owner: self.incarnation, logged, needed_slots, batch };
        let message = match saver {
            Saver::Scribe => delivery.encode(bytes),
            Saver::Follower => ToFollower(delivery).encode(bytes),
        };
        let limit = SILENCE + 4 * self.writer.typical_put();
        let answer = self.env.timeout(limit, transport.call(address, message)).await.ok()?.ok()?;
        Some((logged, Receipt::decode(answer).ok()?))
    }

    async fn run_errand(&self, (shared, batch): Errand) {
        let number = batch.as_ref().map(|batch| batch.number);
        let trouble = match self.deliver(shared.saver, shared.log, &shared.address, batch).await {
            Some((told, receipt)) => {
                shared.told.fetch_max(told.0, Relaxed);
                let is_kept = receipt.number == shared.log.number;
                if let Some(batch) = number.filter(|_| is_kept || flaw("any-log-counts")) {
                    saves::receipt(self.incarnation, batch, &shared.address);
                    self.saved.send_if_modified(|saved| saved.count(batch, shared.saver));
                }
                if is_kept {
                    shared.saved_slots.fetch_max(receipt.saved.0, Relaxed);
                    return;
                }
                &shared.is_sealed
            }
            None => &shared.has_failed,
        };
        if !trouble.swap(true, Relaxed) {
            self.scribes.changed.notify_one();
        }
    }
}

/// Each errand has a time limit, and batches have a budget, which together bound those under way.
pub async fn carry(node: Arc<StorageNode>, mut errands: mpsc::UnboundedReceiver<Errand>) {
    let mut under_way = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = under_way.next() => {}
            Some(errand) = errands.recv() => under_way.push(node.run_errand(errand)),
            else => return,
        }
    }
}
