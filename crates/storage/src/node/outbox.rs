//! Gathers the records of all objects into batches. A record learns its batch's number as it is queued.

use std::{collections::VecDeque, mem, sync::Arc};

use leasehold_model::Slot;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::scribes::courier::ScribeLog;
use crate::format::Record;

/// A batch takes no more records once it is this large.
pub const BATCH_BYTES: u64 = 2 << 20;
/// A batch this large is sent though nothing waits for it.
const WORTH_A_PUT_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Batch {
    pub records: Vec<Record>,
    pub bytes: u64,
    /// It goes to the node's own log at once, even if there are scribes.
    pub is_urgent: bool,
    /// The scribes for the batches after this one.
    pub roster: Option<Vec<Arc<ScribeLog>>>,
}

#[derive(Default)]
struct Queue {
    /// Nothing has been sent of this batch, which is the first in the queue.
    next: Slot,
    batches: VecDeque<Batch>,
    checkpoint: Option<u64>,
    /// The batch of the latest commit.
    last_commit: Option<Slot>,
    /// The last batch that anything waits for.
    wanted: Option<Slot>,
    total_bytes: u64,
    /// The batches below this one have been sent to the node's own log.
    cut_through: Slot,
    /// The last batch that the scribes have been too slow with.
    overdue: Option<Slot>,
}

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    pub filled: Notify,
}

impl Outbox {
    /// Changes the batch that will be first sent after this call, and returns its number.
    fn fill(&self, change: impl FnOnce(&mut Batch)) -> Slot {
        self.fill_queue(|queue, number| queue.wanted = Some(number), change)
    }

    fn fill_queue(&self, note: impl FnOnce(&mut Queue, Slot), change: impl FnOnce(&mut Batch)) -> Slot {
        let mut queue = self.queue.lock();
        if queue.batches.back().is_none_or(|batch| batch.bytes >= BATCH_BYTES) {
            queue.batches.push_back(Batch::default());
        }
        let last = queue.batches.len() - 1;
        let number = Slot(queue.next.0 + last as u64);
        change(&mut queue.batches[last]);
        note(&mut queue, number);
        drop(queue);
        self.filled.notify_one();
        number
    }

    pub fn push(&self, record: Record, bytes: u64) -> Slot {
        self.push_together(matches!(record, Record::Commit(_)), [record], bytes)
    }

    /// Puts records in one batch, so that all are saved or none. Commits are kept back until something waits for them.
    pub fn push_together(
        &self,
        is_commit: bool,
        records: impl IntoIterator<Item = Record>,
        bytes: u64,
    ) -> Slot {
        let note = |queue: &mut Queue, number| {
            queue.total_bytes += bytes;
            queue.last_commit = queue.last_commit.max(is_commit.then_some(number));
            if !is_commit || queue.batches.back().is_some_and(|batch| batch.bytes >= WORTH_A_PUT_BYTES) {
                queue.wanted = Some(number);
            }
        };
        self.fill_queue(note, |batch| {
            batch.records.extend(records);
            batch.bytes += bytes;
        })
    }

    /// Says that output is waiting for a batch.
    pub fn want(&self, batch: Slot) {
        let mut queue = self.queue.lock();
        if batch >= queue.next && queue.wanted < Some(batch) {
            queue.wanted = Some(batch);
            drop(queue);
            self.filled.notify_one();
        }
    }

    pub async fn first_is_wanted(&self) {
        let is_wanted = |queue: &Queue| queue.wanted >= Some(queue.next);
        while !is_wanted(&self.queue.lock()) {
            self.filled.notified().await;
        }
    }

    /// A batch that will be first sent after this call.
    pub fn fresh_slot(&self) -> Slot {
        self.fill(|_| {})
    }

    /// The same, and it will be the last of a segment in the node's own log.
    pub fn fresh_segment(&self) -> Slot {
        self.fill(|batch| batch.is_urgent = true)
    }

    /// Makes every later segment point to a checkpoint, and returns a batch in one that does.
    pub fn announce(&self, checkpoint: u64) -> Slot {
        self.queue.lock().checkpoint = Some(checkpoint);
        self.fresh_segment()
    }

    /// Returns the last batch of the segment that will name the roster.
    pub fn change_roster(&self, logs: Vec<Arc<ScribeLog>>) -> Slot {
        self.fill(|batch| batch.roster = Some(logs))
    }

    pub fn fall_back(&self, batch: Slot) {
        self.queue.lock().overdue = Some(batch);
        self.filled.notify_one();
    }

    /// Whether a batch that no scribe has answered for has yet to be sent to the node's own log.
    pub fn is_falling_back(&self) -> bool {
        let queue = self.queue.lock();
        queue.overdue >= Some(queue.cut_through)
    }

    /// `None` if there is no batch.
    pub fn first_is_empty(&self) -> Option<bool> {
        self.queue.lock().batches.front().map(|batch| batch.records.is_empty() && batch.roster.is_none())
    }

    /// The next batch, which may be empty, with its number and the latest checkpoint.
    pub fn take(&self) -> (Slot, Batch, Option<u64>) {
        let mut queue = self.queue.lock();
        let (batch, next) = (queue.batches.pop_front().unwrap_or_default(), queue.next.next());
        (mem::replace(&mut queue.next, next), batch, queue.checkpoint)
    }

    pub fn note_cut(&self, through: Slot) {
        self.queue.lock().cut_through = through;
    }

    pub fn cut_through(&self) -> Slot {
        self.queue.lock().cut_through
    }

    pub fn next_batch(&self) -> Slot {
        self.queue.lock().next
    }

    pub fn last_commit(&self) -> Option<Slot> {
        self.queue.lock().last_commit
    }

    pub fn total_bytes(&self) -> u64 {
        self.queue.lock().total_bytes
    }
}
